# Bug 6026: removing a long stream stops its host

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** A stream of 100,000 items, each with values of 30 groups, was unpublished. Other workers of that host waited about 35 s.

**Cause.** The node began to end every discard in one turn, and each asks each of its groups: three million messages. The first member's sweep then did the same.

**Fix.** Discards wait in a queue, and a node has about 8,192 questions under way (`published/pace.rs`). A job counts for 0.5 s at most, so those that wait for a group that is down can't block the rest. The sweep takes its list from the far end, so that it seldom repeats the other node's work. A fixed rate was rejected without trying, since a stream that outran it would pile up discards without limit.

**Test.** `a_long_stream_that_is_unpublished_is_ended_a_slice_at_a_time` in `crates/protocol/tests/hosts/streams.rs` saw all 6,000 ended at once before. In the first scene, on four busy cores, the bystander now waited 1.0 s, and the memory was back after 20 s.

**Cost.** A sweep may begin 20 ms later.

**Left.** Those 20 s are still over the 15 s in which memory should be back. The questions are as many as before, and only to end a group's tickets together would make them fewer. `a_long_stream_of_many_groups_is_ended_within_15_s` is expected to fail.
The first scene's three million questions are too many for the suite. So the test has 300,000, and lets each round of them take 0.5 s, in place of the time that busy hosts spend on them. It shows that the time grows with items times groups, and not the 20 s themselves.
