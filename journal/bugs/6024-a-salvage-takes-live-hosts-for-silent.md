# Bug 6024: beside long streams, a salvage takes live hosts for silent

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** With four streams of 100,000 items in a sound cluster, `salvage` said that no answer came from running hosts, and left out the names whose values they kept.

**Cause.** Every node whose table was further on answered with all its names in one message, and the transport drops one of over 64 MiB. The asker then never read that node's store.

**Fix.** All nodes are asked only how far they have got. The furthest is then asked for its names, which come in pages of 1 MiB, with a time limit for each page. If that fails the next is asked, the first one's store is still read, and the names are in doubt if they are older than what was offered.

**Test.** `a_table_may_be_longer_than_any_one_answer` in `crates/transport/tests/sockets/salvage.rs`. The first scene takes 40 s to set, so it is not in the suite, and it passes.

**Cost.** One more round trip, and a new format of question and answer. With many nodes it sends far less.

**Left.** The answering node still copies and encodes all its names in one turn of its log's thread.
