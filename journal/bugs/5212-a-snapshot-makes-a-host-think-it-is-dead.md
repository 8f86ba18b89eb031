# 5212. A host that reads its own return in a snapshot takes itself for dead

**The scene.** An expelled host joins again, and learns of that from a snapshot. No operator has done anything.

**The cause.** It looked for its *former* id in the new table, before it looked for its new one. A join ends the former id, so it began to judge its copies as after a false death, and resigned.
It then waited for 3 s of cluster time, which stands still while there is no member. So a cluster's only host stayed out for good, and was not even said to be frozen. In a larger cluster it lost a few seconds.

**The fix.** The former id follows the host's store through any table that has it. `crates/protocol/tests/hosts/freezes.rs` has the scene.
If a snapshot also hides an expulsion and the repair of all its groups, the host still judges its copies first. That is safe, and there are then members to move the time.
