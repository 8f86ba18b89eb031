# Bug 6174: a team waits for a node whose process has ended

**Found by.** A model that tried the journal's admitted gaps on real nodes.

**How it shows.** Four ranks write a stream on nodes that were started by hand. One node is killed, as for memory, and its machine refuses each dial of its port. The other ranks stand in `write`, and the reader in `read`, for 31 to 33 s.

**Cause.** Only an expulsion, a new node on the same port, or `expel --dead` makes a member gone. A refused dial counts as silence.

**Not fixed.** The finder's argument is that no safe fix exists. A silent host must get its 30 s, since a pause of 29 s loses nothing. A refused port could expel at once, but a firewall that answers with a reset sends the very same packet, as in bug 442. A short cut by such a firewall would then cost live workers their handles.

A second model tried to break that argument, by reasoning alone:

| way | what comes of it |
| --- | --- |
| Expel only if every other host is refused. | A rule on the host's own firewall refuses them all. |
| Expel only if the open connections were closed in order first. | A proxy that restarts does the same, and a killed node with unread bytes resets them. |
| Ask the node to object before it is expelled. | Behind that firewall it can't. |
| End only the team, and expel nobody. | A cut of a few seconds would end a model that survives it today. |
| Have a process on that machine report the death, with the secret. | This is safe, since no firewall can forge it. |

So the argument stands for whatever the survivors can see by themselves. It does not rule out the last way, which is how a launcher already announces its nodes' deaths. The small process beside each node could do the same. It has no connection to the cluster today, and dies with the node when their control group is killed, so that would be a new mechanism that covers only some deaths. It was not built. A service manager that restarts the node on its port ends the wait already.

**Test.** `test_a_writer_soon_ends_once_the_process_of_a_ranks_node_has`, in `tests/streams/test_writers_held_up.py`, is expected to fail.
