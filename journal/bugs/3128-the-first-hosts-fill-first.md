# Bug 3128: the first hosts to join get most backups

**Found by.** A model that tested an ensemble, by the guide.

**How it shows.** Eight hosts, each with 2.55 times what its own workers keep, put equal values by turns. One of the first gets `StoreFull`, while the last has no backup at all.

**Cause.** Each owner's three groups are opened as soon as there are three other members, and are never chosen again (`crates/protocol/src/placement/choosing.rs`).

**Fix.** A host whose backups have half of its store says that it is [laden](../decisions/placing-by-room.md). Puts then go elsewhere, in a new group if need be. The first choice of backups is as uneven as before.

**Test.** `test_even_puts_fit_in_hosts_that_joined_in_turn`, in `tests/keeping/test_backups.py`, failed before.
