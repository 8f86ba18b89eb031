# Bug 3129: `put(to=)` fills the consumer's host with backups

**Found by.** A model that tested an ensemble, by the guide.

**How it shows.** Members put each state for the analysis, send it, and keep their last three. The analysis drops each at once. The put of its one result raises `StoreFull`, with the cluster 33% full.

**Cause.** An aimed put prefers a group that the consumer keeps, whatever that host's load (`crates/protocol/src/calls/puts/mod.rs`). A backup never moves, and no room is kept for a host's own workers.

**Fix.** A host whose backups have half of its store says that it is [laden](../decisions/placing-by-room.md). Puts then go elsewhere, in a new group if need be. The first choice of backups is as uneven as before.

**Test.** `test_aimed_puts_leave_room_for_the_consumers_own`, in `tests/keeping/test_backups.py`, failed before.
