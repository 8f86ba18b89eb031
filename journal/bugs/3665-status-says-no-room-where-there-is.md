# Bug 3665: status says no room where there is

**Found by** a model that tested the fixes of where copies are kept.

**How it showed.** Six hosts that are sized by the guide keep small values. `status` says that there is no room to repair the loss of any of them, yet a death is repaired in 3 s.

**Cause.** A fix caused it (70c31312); cf8c3f30 gives no warning. `may_jam` supposes that all other groups go first, and to the very hosts that one needs. `status` words that possibility as a fact.

**Open.** The fix of bug 3506 stays, since a missing warning can lose values. Owners choose newcomers each for itself, so no test of room is both sure and exact until repairs make way for each other.

**Test.** `test_a_cluster_that_is_sized_by_the_guide_gets_no_false_warning` in `tests/operations/test_warnings_of_no_room.py` is expected to fail.
