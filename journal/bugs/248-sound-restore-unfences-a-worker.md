# Bug 248: a restore of a sound registry gave a name back to a worker that was replaced while it ran

**How it showed.** With no fault, a worker was replaced during a restore, and its successor published and left. The old worker then overwrote the checkpoint.

**Found by.** A tester of the operator's tools.

**Cause.** The restore wrote the names that the nodes had reported at its start, wherever they were vacant. And only the registry fenced a publisher.

**Fix.** One rule, in `Plan::write_names`. The restore reads the records between two reports of the nodes. A worker gets its name back only if it has it in both, and no member knows that it was replaced.
Each swap expects the record that was read. Besides, a node refuses the `publish` of a worker that it knows to be replaced, whatever the registry says.

**Cost.** A restore asks each node once more.

**Test.** `test_a_worker_that_is_replaced_during_a_restore_stays_replaced` and `test_a_replaced_worker_cannot_publish_though_its_record_comes_back` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes, and raced three take-overs 60 times, each of which left one publisher.
With a slow registry, two take-overs left none, since a node now refuses a replaced worker: [bug 308](308-two-take-overs-replace-each-other.md).
