# Bug 77: a message that needed over 2 s to cross was started again for ever

**How it showed.** At 20 Mbit/s, a message of 800,000 handles never arrived if its receiver said a word meanwhile, and nothing more passed between the two hosts.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The acknowledgement of that word waited behind the long frame. After 2 s the receiver's node dialed again, and a new connection starts the frame again.

**Fix.** The middle of a frame counts as progress as it arrives. The sender can't see the last of a frame leave its socket, or a third's, so there is a second rule: each connection that comes up in place of a stalled one doubles the time that the link may stall, until an acknowledgement comes.

**Cost.** A link that has reconnected several times in vain waits longer, at most 128 s, before it dials again on the same path. The search for another path is as prompt as before.

**Test.** `test_a_message_that_needs_seconds_to_cross_is_not_started_again`. The second rule has `test_a_message_that_its_senders_socket_has_taken_whole_is_not_started_again`.

**Attacked.** A second reader wrote that test, with a socket's buffer that takes the whole frame. It passes, and fails if the limit does not double.
