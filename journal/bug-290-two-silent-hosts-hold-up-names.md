# Bug 290: two silent hosts hold up calls about names that they never kept

**How it showed.** `moorings check --published 20 --faults isolate-two,lose-two` failed, with eight waits that no fault explained. All else held.
With two of six hosts cut off, `published` and a `lookup` of an unknown name waited on the other four, and raised `Unavailable`. The registry was sound. With `--copies 1`, one silent host is enough.

**Found by.** The developer of [bug 25](bug-025-short-rollback.md)'s fix, and then a tester of it.

**Cause.** That fix calls a name unknown only if at most one member is silent, since two could keep an edition that the registry has lost.

**Still open.** No answer is wrong, so the fix stays. But [the promises](../docs/promises.md#what-counts-as-an-explanation) let only the registry, or the keepers of the name's own objects, explain such an error.
So the judge is right, and is unchanged. `tests/test_check.py` has no run with both `--published` and two silent hosts.

If a change were confirmed only once half of the members had been told of it, any majority that had been members then would notice its loss, and need not wait. That has not been tried.

**Test.** `test_two_silent_hosts_of_five_hold_up_no_list_of_names` in `tests/test_old_registry.py`.
