# Bug 27: one old record that was put back freed a published object

**How it showed.** A record from the middle of a publish was put back. When the publisher's node was later restarted, the sweep freed the object.

**Cause.** The sweep believed the record that the publish had never been committed.

**Fix.** It first asks the owners of the ticket's groups. If one has the edition as confirmed, the sweep commits it again, unless the name has a newer one. A restore likewise
does not believe that such an edition was made void.

A sweep that found the publish committed, and a publisher that has had it confirmed, stop short if a later read shows it as not committed.

**What remains.** A record that is deleted between the confirmation and the publisher's next read makes the publish fail, and its object is freed. The publisher is told that the outcome is unknown.

**Cost.** What a dead node's publish left is freed only once the owners of all its groups answer.

**Test.** `test_a_record_that_shows_a_finished_publish_as_under_way_frees_nothing` in `tests/test_old_registry.py`, and the first two of `crates/protocol/tests/old_records.rs`.

**Attacked.** A second reader put the old record back between the sweep's check and its next read, and under a publisher that then gave up. Both freed the object, and both are mended.
