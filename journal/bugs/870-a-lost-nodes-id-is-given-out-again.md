# Bug 870: a node that is given the id of one from a lost view is not heard

**How it showed.** Five hosts joined while two others lacked the registry, and died as it was emptied. After the restore another host joined, and was given the first one's id. Its calls about names timed out.

**Found by.** The developer of the fix for [bug 832](832-a-lost-views-revisions-free-a-checkpoint.md). It shows without that fix too.

**Cause.** By reading, the two still have a link with the lost node, on which a message waits for a view that is lost. The new node's messages wait behind it.

**Fix.** That of [bug 951](951-a-reused-node-id-drops-messages.md), which has the same cause. Its page has the cost.

**Test.** `test_a_node_that_has_the_id_of_one_of_a_lost_view_is_heard` in `tests/test_repeated_restores.py`.

**Attacked.** A tester showed that this gives wrong answers too. Of 20 messages that a worker on the new node sent, the first 8 were dropped without an error, in 3 runs of 3 (bug 951). With another id all 20 came. The lost node's own messages were not delivered in those runs.
