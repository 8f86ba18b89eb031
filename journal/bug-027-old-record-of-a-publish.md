# Bug 27: one old record that was put back freed a published object

**How it showed.** A record from the middle of a publish was put back. When the publisher's node was later restarted, the sweep freed the object.

**Cause.** The sweep believed the record that the publish had never been committed.

**Fix.** It first asks the owners of the ticket's groups. If one has the edition as confirmed, the sweep commits it again, unless the name has a newer one. A restore likewise
does not believe that such an edition was made void.

**What remains.** The check is the sweep's, and not the keepers' own. A writer that puts the record back between that check and the sweep's next read, or under a publisher that is still at work and then gives up, can still free the object.

**Cost.** What a dead node's publish left is freed only once the owners of all its groups answer.

**Test.** `test_a_record_that_shows_a_finished_publish_as_under_way_frees_nothing` in `tests/test_old_registry.py`.
