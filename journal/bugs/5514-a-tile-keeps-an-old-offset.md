# Bug 5514: a tile was placed at an offset that had since changed

**How it showed.** An offset was a tuple with an integer that changes in place and is hashed by its identity, as a PyTorch tensor of one element is. Each later step had its tile where the first had, with no error. An integer with no hash raised `TypeError`.

**Found by.** [A tester of the team's writer](../runs/checking-teams-and-steps.md).

**Cause.** A tile's checked place is cached, and the tuple was the key.

**Fix.** Only tuples of `int` and `numpy.intp` are keys. Others are checked at every step.

**Test.** `test_an_offset_that_changes_in_place_moves_its_tile` in `tests/streams/test_team_writers.py`. It fails on the old code.
