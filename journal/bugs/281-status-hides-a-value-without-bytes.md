# Bug 281: `status` counted no loss where a keeper had only a value's record

**How it showed.** A last keeper's disk failed, and its group got a backup that lacked one value. The first host was killed. A fetch raised `Unavailable`, and after `expel --dead` `ValueLost`, while `status` said "0 unavailable, 0 lost".

**Found by.** A tester of the fix of [bug 9](009-read-errors.md), which caused it.

**Cause.** Those counts went by groups, and the backup kept the group up.

**Fix.** The keeper that describes a group also names the values that it can't read, and that no other keeper that answers may have. They count as unavailable, or as lost once they have been called so. `ls` lists them.
So a value whose copies are all damaged now counts as lost too. `why` and the lists of published names followed with [1444](1444-a-damaged-checkpoint-is-not-named.md). The last words of `expel --dead` still go by groups, so look at `status` before calling a host dead.

**Cost.** A new field in a node's answer to a survey, and one more pass over its values.

**Test.** `test_status_counts_a_value_of_which_a_keeper_has_only_the_record`.

**Attacked.** A tester watched `status` on real nodes while the keepers of such a value, up to five, were expelled, died or returned. The counts were right at each look.
Only read: a value on a failing disk is not counted while that host owns it, nor while its owner is silent and several backups lack it.
