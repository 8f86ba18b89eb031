# Bug 3015: `status` does not say that one rack has both copies

**Found by.** A model that tested what the project's own records admit.

**How it shows.** The backup's host dies, and the other host of its rack has a link of 16 Mbit/s. The repair ends in the owner's rack. `status` names the slow host, but counts nothing as short of a backup. 10 s later that rack's loss ends the value.

**Cause.** Slowness counts for more than a shared rack (`crates/protocol/src/placement/choosing.rs`). The slow host is filled as fast as its link allows, so no placement could have saved the value. Only the report is wrong.

**Fix.** `status` has `bytes_in_one_rack`, and a line for it. `top` and the page don't show it.

**Test.** `test_status_says_when_one_rack_has_both_copies`, in `tests/keeping/test_backups.py`, failed before. If the repair goes elsewhere, it says that the bug was not reached.
