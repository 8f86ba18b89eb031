# Bug 6001: among over 64 hosts, one late answer switches safe mail off

**Found by.** A model that checked the core with a record of its own, by reading.

**How it shows.** Among 66 hosts, one is paused for 2 s. For the next 8 s a host that had sent to it deposits nothing, and its `publish` waits for nothing. A message was lost 4 s after it was sent.

**Cause.** Deposits used the guard that keeps a node from trying strangers, which is meant to be jumpy: any one peer that has lately taken 1 s sets it, and so does doubting most neighbours, as when a rack is cut off.

**Fix.** Deposits have [a guard of their own](../decisions/waits-for-safety.md), which needs most peers to be late twice running, or most of the neighbours that still renew their leases to be doubted. No guard ends a wait any more.

**Cost.** In the first second or two of a real overload, a node may now dial a deputy. That was not measured on hundreds of hosts.

**Tests.** `beyond_a_mesh_one_late_answer_delays_no_deposit` in `crates/protocol/tests/hosts/deputies.rs`, on 66 hosts, and `mail_outlives_its_host_beyond_a_mesh_too` in `testing/sim/tests/seeds.rs`.
