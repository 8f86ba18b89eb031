# Bug 6433: a put waits a second before backups move

**Found by** a model that timed full stores, in traces of `moorings bench full`.

**How it showed.** Puts of every size waited 0.3 to 1.5 s for room on their own host, whose store was full of other hosts' backups, while emptier hosts stood by. A move of enough of those takes 20 to 150 ms.

**Cause.** A host rested for 1 s before its first offer, in case room came back by itself. It also looked at its groups only twice a second, and a waiting put did not bring that on.

**Fix.** A put that still waits after 15 ms has its host look at once, and skip the rest. That lasts only while the put waits, and not after a round that has moved nothing. [The decision](../decisions/real-sizes-in-full-stores.md) has the figures.

**Test.** `backups_make_way_for_a_waiting_put_at_once`, in `testing/sim/tests/layouts/waits.rs`.
