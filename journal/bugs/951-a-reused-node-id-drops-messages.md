# Bug 951: a node that was given the id of one from a lost view lost its first messages

**How it showed.** A host joined while two others lacked the registry, and died with the other reader of that view as the registry was emptied. After the restore a new host was given its id. A worker there sent 20 messages, and the first 8 never came.

**Found by.** A tester of the fix for [bug 832](832-a-lost-views-revisions-free-a-checkpoint.md). It shows without that fix too.

**Cause.** That of [bug 870](870-a-lost-nodes-id-is-given-out-again.md). The survivors kept their link with the lost node, and took the new node's first frames for duplicates. These may be any message, holds included.

**Fix.** Two rules.

- A restore skips the id of every node that a member has a link with. It did so at first only if it left a host out. Since [bug 980](980-without-gives-up-a-live-newcomer.md) it always does, once `--without` names that node.
- A registry can also lose a join unnoticed, and the lost node may live. So a node gives its `Profile::token` when it dials, and a link is with one token (`Host::admit`). A member's is in the view.
  For a node whose join has not been read, it is the first that dials. If a view then gives the id to another, the link and its connections are dropped before any message that waited there is handled.

**Cost.** The ids of nodes may have a gap after a restore. A greeting has one more number, in wire version 33. A new node with a lost one's id is turned away by a member until that has read of its join.

**Test.** `test_a_node_that_joins_after_lost_views_loses_no_message` and all three cases of `test_a_new_node_loses_no_message_though_no_host_was_left_out`, in `tests/test_repeated_restores.py`, fail without the fix.

**Checks replaced.** Two, as [the list of changes](../runs/test-changes.md#restores-after-lost-joins-bugs-980-and-951) says.

**Attacked.** After the first rule, a tester reran the case once, and all 20 messages came in order. The new test was only read.

**Attacked again.** A tester reran the first case, which now stops at its plain restore: that is refused and names the dead node. The three new cases, of which one follows that advice, pass, and fail on the old code. The token's rules were only read, for a node that joins again and for two strangers with one id, and no fault was found. Only links check the token; bulk connections do not, which was not attacked.
