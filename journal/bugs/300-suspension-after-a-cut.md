# Bug 300: a suspension ended a host that had lost the registry for less than 30 s

**How it showed.** A host lost the registry for 28 s. The whole job was then suspended for 35 s, and the cut mended at once. On waking the host expelled itself, and its workers lost their handles.

**Found by.** A tester of the fix for [bug 109](109-pause-of-over-30-seconds.md), which had caused it.

**Cause.** The node had been paused for 30 s, and found its lease marked as missed. But the mark was for the cut, and the pause was everybody's.

**Fix.** A pause counts only if it began within 4 s of the node's last renewal (`pauses.rs`). After any other, peers that ran on, and had the registry, have seen 34 s of silence.

**Cost.** See [bug 339](339-pause-just-after-an-outage.md).

**Test.** `nor_against_one_that_had_lost_the_registry_before_it`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix. The case above passes on real processes.

**Attacked.** A tester reran that case, which passes. If the registry was out for the peers too, a pause could then be survived: [bug 339](339-pause-just-after-an-outage.md).
