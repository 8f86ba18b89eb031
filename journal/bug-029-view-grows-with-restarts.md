# Bug 29: the view outgrew etcd after many restarts

**How it showed.** After many restarts of a whole cluster on one etcd, etcd refused each change of view, and no node could join.

**Cause.** The view listed every group that had ever been lost, one by one.

**Fix.** It keeps runs of ids (`group_set.rs`), of two or three bytes each.

**Still open.** The view still grows, by a run for each stretch of lost groups between ones that were retired. In the script that first showed it, 24 restarts of 12 hosts took it from 2.2 KB
to 5.6 KB, of which 2 KB are the digests of [bug 21](bug-021-view-of-another-history.md), and are bounded. We have not measured it at 60 hosts.
`restarting_every_host_again_and_again_adds_nothing_in_the_end` shows it.

**Cost.** The view has a new format.

**Test.** `restarting_every_host_adds_little_to_the_view` in `crates/protocol/tests/views.rs`.

**Attacked.** A second reader read the fix, and added the test of what is still open.
