# Bug 3034: a job with 50,001 names loses them all

**Found by.** A model that tested the operator's tools.

**How it shows.** Every `publish` returns. When the command has ended the save is refused, with advice that a job can't follow, and the nodes are stopped. The next job finds no name.

**Cause.** Only the save checks the limit (`crates/client/src/saves/save.rs`), and the launcher starts it once the command has ended.

**Still open.** No fix has been tried. The suggested rule: what can be known early is settled early, at the job's start or at the `publish`.

**Test.** `test_the_next_job_has_every_name_that_was_confirmed`, in `tests/api/test_many_names.py`, is expected to fail.
