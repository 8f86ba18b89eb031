# Bug 6265: small values that have their backups again can't be published, beside a large one

**Found by** a model that attacked the fix of [bug 6041](6041-small-values-beside-a-large-one.md). The wait is older than that fix.

**How it shows.** A keeper is killed and expelled. One value of its group fits on no other host. The rest get a new backup, but `publish` and `dumps` of them time out until somebody declares that keeper dead.

**Cause.** The absent keeper may have the only other copy of the large value, so it keeps its place. An answer about a ticket waits for every keeper, since any may own the group next.

**Open.** No fix was tried, for want of time. Dropping the absent keeper would give up a copy, and answering without it would let it free a ticket's value when it returns. The small values need a group without that keeper, which is the design that bug 6041 did not build.

**Test.** `test_small_values_get_tickets_before_the_dead_keeper_is_declared_dead`, in `tests/keeping/test_large_values.py`, is expected to fail.
