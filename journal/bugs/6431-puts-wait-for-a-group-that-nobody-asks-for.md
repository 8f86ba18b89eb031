# Bug 6431: puts wait for a group that nobody asks for

**Found by** a model that timed full stores, by reading the code in search of a stall of 0.9 s.

**How it showed.** A put could be held for the rest of a second, although it had a backup to go to. Traces of tight stores had puts held for 0.1 s and more, and do not say what ended each hold. None was seen to last the whole second, so it is not proved that this was [that stall](../decisions/real-sizes-in-full-stores.md).

**Cause.** An owner whose backups are all laden holds its puts for up to 1 s, while it asks for a group with room ([bug 3664](3664-quick-puts-still-fill-one-backup.md)). Only a new view or the end of that second let them go on.
But the owner stops asking if a backup has room again, or if the last roomy host turns out to be laden too. Both are common in a full cluster, and then no view need come.

**Fix.** The wait ends at the first review at which no such group is asked for. Every word of a host's load brings one on.

**Test.** `a_put_waits_for_a_roomy_group_only_while_one_is_asked_for`, in `crates/protocol/src/calls/puts/mod.rs`.
