# Bug 78: a path that lost only large packets stopped messages for good

**How it showed.** Two hosts had an MTU of 9000, and a switch between them 1500. No message arrived, no detour was taken, and `status` showed nothing.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A probe was a handshake, whose packets are small, so the direct path always passed.

**Fix.** A probe ends with 10,000 bytes each way.

**Cost.** A round trip and 20 KB more for each probe. What nodes say to each other has changed.

**Test.** `test_messages_go_round_a_path_that_loses_only_large_packets`.

**Attacked.** A second reader only reran its script and its test, the test under load.
