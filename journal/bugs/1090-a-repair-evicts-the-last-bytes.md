# Bug 1090: a full host evicted the last good bytes for their own repair

**How it showed.** Both keepers' spilled copies had gone bad unseen. A third host, which was full, had fetched the value, and its worker now held only the handle. A keeper was drained, and that host was recruited.
Its `fetch` and `publish` then raised `ValueLost`. With no drain, they worked.

**Found by.** A tester of the fix for [bug 842](842-a-former-keeper-throws-away-the-last-bytes.md).

**Cause.** A repair that lacked room evicted any spare, even the one that it was to replace. That gained nothing, since the replacement needs the same room.

**Fix.** A spare that awaits its replacement stands for it (`daemon/copies.rs`, `dispatcher/mod.rs`).

- No repair of its own group evicts it, and neither does spilling ahead of need.
- Its replacement may overdraw memory by its size, if the store is within `--memory` with the old copy. So it starts exactly when it would have fitted after the eviction. While it is coming, no repair is said to lack room.
- Another group's repair evicts it only on a host that can't spill, and only if that whole group then fits. Otherwise a spare would keep saved values short of a copy.
- A put or a fetch that lacks room still evicts it, as it would with no repair, but after all other spares.

**Cost.** A host can be beyond `--memory` by one value while that is replaced, as it can for a fetch. It is still a spare, and nobody was told that it was saved. No format changed.

**Test.** `test_its_repair_evicts_no_such_copy_though_it_is_unused`, in `tests/keeping/test_spilling.py`, fails without the fix. The two after it pass on the old code: they guard against the hangs that keeping the copy could bring.
The simulator's driver makes room in the same way.

**Attacked.** A tester saw both cases of the new test fail without the fix and pass with it. In three runs a full newcomer had spares of five values, and it, the source or the drained host was paused for 1.5 s just as room came. Each drain ended, and every value was right after both old keepers were killed. Kills during a replacement and full disks were not tried.
