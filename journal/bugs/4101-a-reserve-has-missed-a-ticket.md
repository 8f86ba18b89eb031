# 4101: a reserve has missed a ticket

**Found by** the model that fixed [bug 3641](3641-going-back-discards-a-repaired-copy.md), as a cost of that fix.

**How it shows.** In entries that a recovery loses, a group is repaired onto a host, which falls silent and is replaced in turn. An open ticket is made. Then all the other keepers die, and that host comes back and takes the group over.
Once nothing else holds the value, the ticket's load raises `HandleExpired`, as if it had ended.
Without the fix the whole group is lost, and the error is `ValueLost`, which is the right one.

**Cause.** The reserve has the group as it was when it fell silent, and nobody who lives knows what came later.

**Given up,** with no attempt. The ticket died with all its keepers, so only the kind of error is wrong. Undoing the fix would lose the group's other values too.
The rule of [bug 4173](4173-a-value-that-a-reserve-lacks-is-never-lost.md) does not reach it. An unknown value in such a group is surely lost, but an unknown ticket may have ended since, and its id does not say when it was made.

**Test.** `test_an_open_ticket_that_it_had_missed_is_not_said_to_have_ended`, in `tests/faults/test_reserves.py`, is expected to fail.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `only_a_ticket_that_was_made_since_holds_a_value`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged.
