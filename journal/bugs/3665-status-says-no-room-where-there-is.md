# Bug 3665: status says no room where there is

**Found by** a model that tested the fixes of where copies are kept.

**How it showed.** Six hosts that are sized by the guide keep small values. `status` says that there is no room to repair the loss of any of them, yet a death is repaired in 3 s.

**Cause.** A fix caused it (70c31312); cf8c3f30 gives no warning. `may_jam` supposes that all other groups go first, and to the very hosts that one needs. `status` words that possibility as a fact.

**Fix.** Only a group with a value of over a sixteenth of a store is now taken to be at risk. Others can still jam unannounced in a very full cluster, which is part of [bug 3506](3506-repairs-take-each-others-room.md).

**Test.** `test_a_cluster_that_is_sized_by_the_guide_gets_no_false_warning` in `tests/keeping/test_repairs.py` is expected to fail.
