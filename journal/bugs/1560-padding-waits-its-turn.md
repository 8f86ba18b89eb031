# Bug 1560: a host with a queue of fetches took sound peers for walled off

**How it showed.** Three old hosts stopped being able to dial, while a sound one had many fetches queued. It shut itself off, and its puts raised `NotSaved` for 13 s.

**Found by.** A tester of the second fix of [bug 912](912-two-walled-hosts.md), which caused it.

**Cause.** The padding that tries a peer waited for a turn behind the node's own fetches from it. So the sound peers seemed walled off, and only the others were asked to dial back.

**Fix.** Padding takes no turn. It has a connection of its own, and there is at most one for each peer.

**Cost.** None.

**Test.** `test_a_host_with_a_queue_of_fetches_takes_no_sound_peer_for_walled_off` in `tests/networks/test_shut_off_hosts.py`.

**Attacked.** A tester reran the first script once, which passed, and saw the new test pass in every run beside load. It was not run with the fix taken out, and no new attack was made.
A tester ran the new test five times beside load, and it passed each time. The first case was not rerun.
