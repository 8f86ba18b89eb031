# Bug 951: a node that was given the id of one from a lost view lost its first messages

**How it showed.** A host joined while two others lacked the registry, and died with the other reader of that view as the registry was emptied. After the restore a new host was given its id. A worker there sent 20 messages, and the first 8 never came.

**Found by.** A tester of the fix for [bug 832](bug-832-a-lost-views-revisions-free-a-checkpoint.md). It shows without that fix too.

**Cause.** That of [bug 870](bug-870-a-lost-nodes-id-is-given-out-again.md). The survivors kept their link with the lost node, and took the new node's first frames for duplicates. These may be any message, holds included.

**Fix.** A restore that leaves a host out also skips the id of every node that a member has a link with. The lost views could not be brought back after such a restore in any case.

**Cost.** The ids of nodes may have a gap after such a restore.

**Still open.** A restore that leaves no host out skips nothing for a link alone, since that node may be alive, and a restore that is run there could then no longer bring its views back.
The new node's first messages are then lost, and those of the dead one that had waited for its view come in their place. It is untried to drop a link when a view gives its id to a node with another `Profile::token`.

**Test.** `test_a_node_that_joins_after_lost_views_loses_no_message` in `tests/test_repeated_restores.py`. `test_a_new_node_loses_no_message_though_no_host_was_left_out` is expected to fail.

**Attacked.** A tester reran the case once, and all 20 messages came in order. The part that is still open, and the new test, were only read.
