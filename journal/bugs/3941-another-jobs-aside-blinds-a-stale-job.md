# 3941: a load of another job's `aside-N` blinds a stale job

**Found by** a model that tested the fixes of saves, as the rest of [bug 3861](3861-a-load-by-path-blinds-a-job-with-no-prefix.md).

**How it showed.** A save with no prefix, which had only the mesh, was set aside. An overtaken job loaded it by its path, and saved. That took the ocean from day 40 back to 20, with no error. Day 40 stays on disk, but no load of the directory gives it.

**Promise.** "A job that was overtaken does not take the run back" (docs/guide/checkpoints.md).

**Cause.** For a save that was set aside, `visit_for` in `crates/client/src/saves/memory.rs` notes every other as seen. It skips the test for names that the cluster has from elsewhere.

**Fix.** That test now holds for an `aside-N` too, and for rivals that can't be read. The one exception is what the refusal tells a job to do: a cluster that loads its own `aside-N`, and has loaded or saved no other names, sees every other state of those names.

Two simpler rules were rejected on reading. With no exception, a job that had published one more of its rival's names would be refused again, and one whose history of names was cut short would be refused for ever. With an exception for every `aside-N` of the cluster's own, an old one would still blind it.

The cost is one more refusal for a job that has names which the `aside-N` lacks and an unseen rival has. It can load the new `aside-N` and save again.

**Test.** `tests/saves/test_lineage.py`.
