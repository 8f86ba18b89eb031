# Bug 27: one old record that was put back freed a published object

**How it showed.** A record from the middle of a publish was put back. When the publisher's node was later restarted, the sweep freed the object.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The sweep believed the record that the publish had never been committed.

**Fix.** It first asks the owners of the ticket's groups. If one has the edition as confirmed, the sweep commits it again, unless the name has a newer one. A restore likewise
does not believe that such an edition was made void.

A sweep that found the publish committed, and a publisher that has had it confirmed, stop short if a later read shows it as not committed.

Nor does a publisher that has seen its commit end its ticket because the record is gone. That could lose both objects, if a sweep had ended the older one meanwhile. It is told that the outcome is unknown, and a restore
settles it. So is one whose body's keepers were all expelled before they confirmed it, since no restore would bring that edition back.

A publisher whose commit got no answer, and who then finds no trace of it, first [hears the members](025-short-rollback.md). A sweep may have finished the commit, so it ends its ticket only if nobody has that edition as confirmed.

**Cost.** What a dead node's publish left is freed only once the owners of all its groups answer. If that hearing is not conclusive, the ticket stays until the next restore.

**Test.** `test_a_record_that_shows_a_finished_publish_as_under_way_frees_nothing` in `tests/test_old_registry.py`, and `crates/protocol/tests/old_records.rs`.
For the unanswered commit, `test_a_publisher_whose_commit_got_no_answer_frees_nothing_if_the_record_is_deleted` in `tests/test_unnoticed_rollbacks.py`.

**Attacked.** A second reader put the old record back between the sweep's check and its next read, and under a publisher that then gave up. Both freed the object, and both are mended.
A tester, on real nodes, dropped etcd's answer to a commit, let a sweep finish it, and deleted the record. Both objects were lost. The tester added the hearing above. Another read it and reran that case, and found nothing.
The rules for a commit that was seen were only read.
