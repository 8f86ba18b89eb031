# Bug 742: a renewed certificate for etcd was never read

**How it showed.** The file of `--etcd-cert` was renewed in good time. The old certificate expired, and etcd restarted. No node could reach it again, so after 30 s every call waited. Restarting the nodes in turn lost all 60 saved values, since no repair could be recorded.

**Found by.** A tester of the operator's tools.

**Cause.** A node read its certificate, key and authority once, as it started.

**Fix.** It reads them again for each new connection. If they can't be read, don't belong together or take over 50 ms, it uses the last that did.

**Cost.** Three small reads for each connection.

**Test.** `renewed_certificates_are_used_and_half_written_ones_are_not` in `crates/registry/tests/registry/etcd.rs` fails without the fix.

**Attacked.** A tester reran the first case, and the fetch worked after the old certificate had expired and etcd had restarted. The files were then spoilt in eight ways, such as removed, cut short, mismatched or made a pipe that never opens, each with a restart of etcd. The node reconnected every time, and still ended on SIGTERM. The test fails with the fix taken out.
