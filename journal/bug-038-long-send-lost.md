# Bug 38: `send` returns, the process exits, and the message never comes

**How it showed.** A message with thousands of handles was sent with a timeout, and its sender exited with 0. The receiver got `PeerGone`.

**Cause.** A message that is longer than the ring is written in pieces. If the time ran out meanwhile, `send` returned and left the rest in the process's own memory.

**Fix.** `send` returns only when the last byte is in the ring. That byte says whether the message is withdrawn, so a send that times out, is interrupted or is cancelled sets it and raises, and the node ignores the frame. The heartbeat thread leaves a long message to its sender.

**Cost.** Such a send now raises `Timeout` if the node does not take it in time, and 100 ms of grace. `Request::Send` has one more byte.

**Test.** `test_a_send_of_thousands_of_handles_that_raises_has_sent_nothing` in `tests/test_interruptions.py`.

**Still open.** Another thread's request pushes the message out ahead of itself. If that completes it just as its sender is interrupted, it is sent and the signal is raised as the call returns. A retry then sends it twice. `test_a_long_send_that_raises_has_sent_nothing_though_another_call_came_behind_it` is expected to fail.

**Attacked.** A second reader saw both tests fail on the old code, and forced the case above with a handler that makes a call before it raises.
