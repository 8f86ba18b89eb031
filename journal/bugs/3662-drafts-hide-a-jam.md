# Bug 3662: drafts hide repairs that may jam

**Found by** a model that tested the fixes of spilling and placement.

**How it showed.** The scene of [bug 3506](3506-repairs-take-each-others-room.md), with drafts in place of kept values, jammed with no warning.

**Cause.** That fix went by the room for kept values alone.

**Fix.** Repairs that may jam are looked for by each of the three measures of room.

**Test.** `tests/keeping/test_repairs.py`.
