# Bug 5535: a checkpointed job that left a stream waited 300 s for a save that could not succeed

**How it showed.** It kept its hosts for five minutes, and then said that its names' latest changes might be missing, which was not the cause.

**Found by.** [The check of streams](../runs/checking-streams.md), from its author's notes.

**Cause.** The launcher could not tell a salvage that lacked only streams from one that a silent host might yet complete.

**Fix.** The salvage has an exit code for that. The launcher then ends at once with 125, and names the cause. Writing an ordinary save without the streams was rejected: the next job would go on from it in silence, with its readers' states and the undone items gone.

**Test.** `test_a_job_that_leaves_a_stream_says_so_and_salvages_its_other_names` and the test after it, in `tests/streams/test_streams.py`.
