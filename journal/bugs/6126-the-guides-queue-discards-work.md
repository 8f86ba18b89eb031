# Bug 6126: the guide's work queue discards sound work

**Found by.** A model that used Moorings as an ocean-modelling group would.

**How it shows.** An item that takes more than three jobs is marked as done by the fourth, which prints nothing and exits with 0.

**Cause.** A save counts each open loan as an attempt, since it can't know whether the item ended the job. The guide's sample skipped an item after three attempts, and had no `else`.

**Fix.** The sample moves such an item to another stream and says so, and the guide says that a job's end counts as an attempt.
Not counting a save's loans would let an item that crashes its job come back for ever.

**Test.** `test_the_guides_work_queue_keeps_an_item_that_has_had_too_many_attempts`, in `tests/project/test_docs.py`, runs the guide's own text.
