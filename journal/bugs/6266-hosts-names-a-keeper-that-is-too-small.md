# Bug 6266: `hosts` names a backup that can never have the value

**Found by** a model that attacked the fix of [bug 6041](6041-small-values-beside-a-large-one.md), which caused it. It was in no release.

**How it showed.** A value of 48 MiB with one copy was said to be on its owner and on a host of 32 MiB. Once the owner was dead, a read of 8 bytes on another small host raised `StoreFull`, and not `ValueLost`.

**Cause.** `hosts` gave the group's keepers. A read that no keeper could serve became a fetch of the whole value, which had no room to ask.

**Fix.** A keeper whose store is smaller than the value is left out. A fetch that gives up raises `ValueLost` if only such keepers are left, and `Unavailable` if the others are expelled.

**Cost.** The worker's question now has the value's size.

**Test.** `test_a_host_that_is_too_small_for_a_value_is_not_named_as_its_keeper`, in `tests/keeping/test_large_values.py`.
