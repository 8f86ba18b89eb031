# Bug 6372: a salvage misses a last `unpublish`, and has no doubt

**Found by.** The model that fixed [bug 6321](6321-a-salvage-before-the-recovery-hides-the-doubt.md), which left it.

**How it shows.** One of two hosts is cut off. An `unpublish` returns on the other, which then dies with the arbiter. A salvage on the survivor exits with 0, and its ordinary save has the removed name. By the code, a `done` with no state can be missed in the same way, and its item is then lent again.

**Cause.** The names are in doubt only if a confirmed `publish` could be missing. An `unpublish` waits for no keeper, so fewer hosts know of it.

**Not fixed.** To doubt every salvage with silent voters and a silent host was [rejected](../decisions/what-a-salvage-takes.md), since that is nearly every salvage. An `unpublish` could wait for its old object's keepers, which has not been tried.

**Test.** `test_and_a_name_that_only_silent_hosts_know_to_be_removed`, in `tests/saves/test_salvage.py`, is expected to fail.
