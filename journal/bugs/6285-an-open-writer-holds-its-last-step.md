# Bug 6285: a team's open writer holds its last step

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** A stream was unpublished while its team's writer stayed open, and each rank's value of the last step stayed stored.

**Cause.** Since the fix of [bug 6104](6104-another-item-with-the-same-step.md), a rank holds that value to compare a repeat with. It lets go at its next write, or when it closes or drops the writer.

**Fix.** None yet, so it is open. It is at most one step for each open writer. A checksum would hold nothing, but every step would pay for it. Taking that checksum in the background once the writer has been idle for a while may serve, and has not been tried.

**Test.** `test_an_unpublished_step_is_freed_while_its_teams_writer_is_open`, in `tests/streams/test_nothing_is_dropped.py`.
