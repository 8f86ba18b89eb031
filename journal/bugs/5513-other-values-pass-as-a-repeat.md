# Bug 5513: a `write` with other values passed as a repeat

**How it showed.** A rank 0 with no tile, and no `step=`, went on to its next day after a `Timeout` instead of repeating the call. That was accepted, so its day would have been stored beside the other ranks' tiles of the day before.

**Found by.** [A tester of the team's writer](../runs/checking-teams-and-steps.md).

**Cause.** A repeat was compared by its layout, its step and its tiles' bytes, but not by rank 0's other values.

**Fix.** Their checksum is among the arguments that a repeat must give again. So a value such as the time of day must be worked out once, outside the loop that repeats.

**Test.** `test_a_rank_with_no_tile_can_not_give_its_next_values_as_a_repeat` in `tests/streams/test_team_writers.py`. It fails on the old code.
