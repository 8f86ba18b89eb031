# Bug 3664: quick puts still fill one backup

**Found by** a model that tested the fixes of where copies are kept.

**How it showed.** Hosts put an even load that nearly reaches the guide's sizing, as fast as they can. Backups fill one host, whose own puts raise `StoreFull` beside emptier hosts.

**Cause.** The fix of bugs 3127 and 3128 is incomplete; cf8c3f30 fails too. It showed in 7 of 30 clusters with stores of 65 MiB, and in none with 3 ms between puts. So it seems that puts go on into laden backups until a view opens a roomy group. Larger stores were not tried, and may suffer less.

**Fixed in part.** When an owner hears that its last backup with room is laden, and can ask for a better group, its puts wait for that group. They wait 1 s at most in any one view, and then go to a laden backup as before.
A first try waited 0.1 s, which a second laden backup in that time did not renew. Its test failed once in four runs, on a busy machine.

With 0.3 s, 7 clusters of 35 failed. In four the view took longer, for no known reason. In three a put was slow, which has the owner avoid its only backup with room.
So a backup that is avoided now counts as none. With that and 1 s, none of 35 failed.

**Given up.** After those attempts the test still failed once in 20 runs on a busy machine, and the cause was not found. So no small change is sure, and a longer wait would hold up ordinary puts. The error is explicit, and nothing is lost.

**Fix.** It no longer matters how a host came to be full: it [moves backups away](../decisions/overdrafts-and-moves.md) a second later.

**Test.** `test_quick_puts_fit_in_a_cluster_that_is_sized_by_the_guide` in `tests/keeping/test_backups.py`.
