# Bug 442: a firewall that rejected connections made live hosts count as ended

**How it showed.** One host of three was cut off by `nft ... reject`, a `publish` returned on the others, and the registry went back. The host took itself for a quorum, and said `NotFound`.
Restarted on an empty registry, with its `.members` file, it founded a second cluster.

**Found by.** A tester of the operator's tools.

**Cause.** A refused connection showed that a node had ended. But the kernel also reports ICMP's "port unreachable" as a refusal, and that is what most firewalls send.

**Fix.** Only a reset counts as a refusal. `transport/socket.rs` keeps ICMP's errors while it connects, and calls a host unreachable if there is one, for any of its addresses. That host is then silent, as behind any other cut.

**Given up.** A firewall that answers with a reset, as `reject with tcp reset` does. It sends the very packet that a host sends when nothing listens.
In a second history those nodes have been killed. A lone survivor must then go on serving names, and after every node has stopped, one must found a cluster on the empty registry, as each upgrade needs.
The node has the same file, the same registry and the same resets in both. The leases don't tell them apart, since nodes stop renewing on a registry that has gone back.
`test_a_host_that_is_reset_takes_itself_for_no_quorum` and `test_a_host_that_is_reset_founds_no_second_cluster` show it.

**Cost.** Three more system calls for each connection, and a second descriptor until it is made. If a host's own firewall rejects the port once its node has ended, that node is silent, and waited for as such.

**Test.** `test_a_host_that_is_rejected_takes_itself_for_no_quorum` and `test_a_host_that_is_rejected_founds_no_second_cluster` in `tests/networks/test_detours.py`.

**Attacked.** A tester reran the first case, which passes, and the two tests, which fail on the code before the fix. It also held behind a firewall on the way out, two other kinds of ICMP error, and over IPv6, where the old code founded a second cluster; once the others had really ended, the node started. The argument for giving up on forged resets was only read, and seems sound.
