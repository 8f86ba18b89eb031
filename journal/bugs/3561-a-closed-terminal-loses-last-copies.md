# 3561: a closed terminal loses last copies

**Found by** a model that tested the operator's tools.

**How it showed.** The terminal or ssh session of nodes that were started by hand is closed, even after Ctrl-C. They hand nothing over, and their last copies are lost. Use `nohup`. Three of five hosts on one terminal lost 12 to 18 of 30 names. With five voters, the log stopped too.

**Cause.** `stop_when_asked` in `crates/cli/src/node.rs` does not handle SIGHUP, so the node dies of it.

**Fix.** It is [bug 3601](3601-a-hang-up-kills-a-node.md), which had just been fixed.

**Test.** `test_a_closed_terminal_loses_no_last_copy` in `tests/launching/test_surroundings.py`.
