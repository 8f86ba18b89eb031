# Bug 3034: a job with 50,001 names loses them all

**Found by.** A model that tested the operator's tools.

**How it shows.** Every `publish` returns. When the command has ended the save is refused, with advice that a job can't follow, and the nodes are stopped. The next job finds no name.

**Cause.** Only the save checks the limit (`crates/client/src/saves/save.rs`), and the launcher starts it once the command has ended.

**Fix.** The limit comes from publishing a load in one entry of the log. Nobody can look before a job's command starts, so a checkpoint has no such limit, and is published 50,000 names at a time. A plain `load` refuses it. The names must still fit in one answer of 64 MiB, which is bug 3103.

The refusal of a plain `load` or `save` breaks no promise. Their limit of 50,000 names is stated, they change nothing, and `run --checkpoint` opens the save. To load it in steps would break "all names or none".

**Test.** `test_the_next_job_has_every_name_that_was_confirmed`, in `tests/names/test_published.py`.
