# Bug 3127: one host gets every backup of another rack

**Found by.** A model that tested an ensemble, by the guide.

**How it shows.** The guide's example of sizing, at a thousandth of its size and in two racks of eight, gets `StoreFull` at 22% full.

**Cause.** When the second rack's first host joins, each empty group of the first is repaired to span racks, and that host is the only choice. At later joins `spanning`, in `crates/protocol/src/placement/choosing.rs`, counts groups and not different backups, so nothing evens it out.

**Fix.** A host whose backups have half of its store says that it is [laden](../decisions/placing-by-room.md). Puts then go elsewhere, in a new group if need be. The first choice of backups is as uneven as before.

**Test.** `test_the_guides_example_fits_in_two_racks`, in `tests/keeping/test_backups.py`, failed before.
