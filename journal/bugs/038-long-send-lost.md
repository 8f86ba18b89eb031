# Bug 38: `send` returns, the process exits, and the message never comes

**How it showed.** A message with thousands of handles was sent with a timeout, and its sender exited with 0. The receiver got `PeerGone`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A message that is longer than the ring is written in pieces. If the time ran out meanwhile, `send` returned and left the rest in the process's own memory.

**Fix.** A message is sent by one write that fits in the ring, and only its sender makes that. One with over 1,024 handles is first staged: the node keeps it, and does nothing with it. The sender then looks for a signal,
checks that its handles are as they were, and releases it. A send that times out, is interrupted or is cancelled has the node forget it.

An earlier fix called the message off by its last byte. But another thread's request could push that byte out, so a send that raised had been sent.

**Cost.** Such a send now raises `Timeout` if the node does not take it in time, and 100 ms of grace. It raises `HandleDropped` if another thread drops one of its handles while it waits. It goes through its handles twice, and takes one more request.
`Request::Send` has one more field, and `Request::Release` is new.

**Test.** `test_a_send_of_thousands_of_handles_that_raises_has_sent_nothing` and `test_a_long_send_that_raises_has_sent_nothing_though_another_call_came_behind_it` in `tests/processes/test_interruptions.py`.
`test_a_long_send_goes_by_what_its_handles_are_as_it_ends` changes a handle while its message is staged.

**Attacked.** A second reader saw the tests of the earlier fix fail on the old code, and broke that fix with a handler that makes a call before it raises.
A tester of the staging sent 3,794 messages of 1,000 to 15,000 handles, with short timeouts, while the node was paused at random and another thread sent and put. The 3,720 that returned arrived once and in order, the 74 that raised never did,
and nothing was left. Signals were tried only by the tests above.
