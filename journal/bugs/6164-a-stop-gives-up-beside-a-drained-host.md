# Bug 6164: a stop loses last copies, beside a host that is drained and empty

**Found by** a model that tried the admitted limits on real nodes.

**How it showed.** Of three hosts, one was drained and one died. The last got SIGTERM, and exited after 60 s with half of 40 values, whose holder lived on the drained host.

**Cause.** A stop's patience ran out whatever was at stake. It had that limit because a node can't tell its own stop from the whole cluster's.

**Fix.** It can ask. A node with last copies asks one other host at a time whether that is stopping too, and its 60 s run only while none says no. It says each minute what it waits for. A drained host still takes nothing, since somebody may have been told that it can be switched off.
A node whose launcher has gone still has 2 s, [one whose `LocalCluster` is closed](6263-closing-a-joined-cluster-hangs.md) has 60 s, and SIGQUIT still ends any at once.

**What is left.** A node that is frozen, or has been expelled and can't join again, has no links on which to ask. It still gives up after 60 s.

**Cost.** A stop can last until an operator acts.

**Test.** `last_copies_are_kept_beside_a_drained_host_until_another_joins` and its neighbours, in `crates/protocol/tests/hosts/stops.rs`.
