# Bug 870: a node that is given the id of one from a lost view is not heard

**How it showed.** Five hosts joined while two others lacked the registry, and died as it was emptied. After the restore another host joined, and was given the first one's id. Its calls about names timed out.

**Found by.** The developer of the fix for [bug 832](bug-832-a-lost-views-revisions-free-a-checkpoint.md). It shows without that fix too.

**Cause.** By reading, the two still have a link with the lost node, on which a message waits for a view that is lost. The new node's messages wait behind it. What that message does once the views have caught up was not tried.

**Still open.** A restore that skips lost views for bug 832 also skips the ids of such links, which mends this. But it does so only if a member remembers an edition or a removal of those views.
It could do so for a link alone. That is untried: the node may be alive, and a restore that is run there could then no longer bring its views back. That can't happen in any case once a restore has left a host out.

**Test.** `test_a_node_that_has_the_id_of_one_of_a_lost_view_is_heard` in `tests/test_repeated_restores.py` is expected to fail.
