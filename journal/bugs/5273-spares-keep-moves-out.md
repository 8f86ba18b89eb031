# Bug 5273: a host that has read a store's worth of values takes no move

**Found by** tracing the layouts that [bug 3981](3981-longer-rearrangements.md) leaves short.

**How it shows.** Other hosts' backups fill a host, and its own put raises `StoreFull` after 20 s. Beside it is a host that keeps nothing, but whose worker has fetched some values and still holds their handles.
In the same way a host that could not overdraw for a repair found nowhere to move a group to.

**Cause.** A taker needed unused room, and spares use room. A put or a repair evicts them, but no move began.

**Fix.** A giver that is overdrawn, or has a put waiting, may offer a group to a host that must evict for it, after those that need not. A giver that is only laden still costs nobody a spare.
A taker whose own put waits has nothing left to evict, and refuses. So a cluster in which every host waits for room starts no more moves than before.

**Test.** `test_copies_that_a_host_has_only_fetched_make_way_for_a_full_hosts_backups`, in `tests/keeping/test_backups.py`.
