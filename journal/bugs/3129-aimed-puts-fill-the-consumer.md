# Bug 3129: `put(to=)` fills the consumer's host with backups

**Found by.** A model that tested an ensemble, by the guide.

**How it shows.** Members put each state for the analysis, send it, and keep their last three. The analysis drops each at once. The put of its one result raises `StoreFull`, with the cluster 33% full.

**Cause.** An aimed put prefers a group that the consumer keeps, whatever that host's load (`crates/protocol/src/puts/mod.rs`). A backup never moves, and no room is kept for a host's own workers.

**Still open.** No fix has been tried. The suggested rule: backups are placed by room, so that a cluster which is sized by the guide holds what the guide says. To enlarge the guide's figures is no fix.

**Test.** `test_aimed_puts_leave_room_for_the_consumers_own`, in `tests/operations/test_placing_backups.py`, is expected to fail.
