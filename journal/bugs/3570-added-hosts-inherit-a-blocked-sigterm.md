# 3570: added hosts inherit a blocked SIGTERM

**Found by** a model that tested the operator's tools.

**How it showed.** A program blocks SIGTERM, as for `sigwait`, and then starts a `LocalCluster(join=)`. Its `close` never returns, and the nodes outlive the program. The fix of bug 3002 caused it: cf8c3f30 closes.

**Cause.** The nodes inherit the mask, and nothing unblocks it. Their supervisor sends only SIGTERM, and waits with no limit.

**Fix.** A supervisor whose nodes hand over unblocks SIGTERM and SIGQUIT before it starts them. Other nodes keep the mask, which `run --checkpoint` relies on, and are killed.

**Test.** `test_added_hosts_close_though_their_program_blocks_sigterm` in `tests/launching/test_local_clusters.py`.
