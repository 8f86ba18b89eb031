# Bug 3127: one host gets every backup of another rack

**Found by.** A model that tested an ensemble, by the guide.

**How it shows.** The guide's example of sizing, at a thousandth of its size and in two racks of eight, gets `StoreFull` at 22% full.

**Cause.** When the second rack's first host joins, each empty group of the first is repaired to span racks, and that host is the only choice. At later joins `spanning`, in `crates/protocol/src/replication/placement.rs`, counts groups and not different backups, so nothing evens it out.

**Still open.** No fix has been tried. The suggested rule: backups are placed by room, so that a cluster which is sized by the guide holds what the guide says. To enlarge the guide's figures is no fix.

**Test.** `test_the_guides_example_fits_in_two_racks`, in `tests/operations/test_placing_backups.py`, is expected to fail.
