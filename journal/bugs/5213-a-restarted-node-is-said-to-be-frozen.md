# 5213. A frozen node that is restarted warns that it is frozen

An operator who followed the page on recovery salvaged a frozen node, and restarted it. Its ready line said not to restart another, since a node was frozen, and `status` told them to salvage the new process.
The leader remembers a frozen node's address for a few seconds after it last heard it.

A table now leaves out any address that a member has. `crates/protocol/tests/hosts/freezes.rs` has the scene.

Every error of a frozen node also said its two sentences twice, joined by "Also". It now says them once.
