# Bug 1570: a suspension expelled a host whose first renewal had been late

**How it showed.** A node lacked the registry for 22 s just after its join. The job was then suspended, that host 12 s before the others, and its worker was expelled.

**Found by.** A tester of the second attempt at [bug 863](863-a-pause-that-begins-with-a-long-outage.md), which caused it. It was never released.

**Cause.** The first renewal counted 1, however long after the join it came, so the peers took it to be as old as the join.

**Fix.** The attempt was undone.

**Cost.** Bug 863 is back.

**Test.** `a_suspension_spares_a_newcomer_whose_first_renewal_was_late`, in `crates/protocol/tests/hosts/membership.rs`, fails with the attempt put back.
