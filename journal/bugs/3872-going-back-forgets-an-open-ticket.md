# 3872: going back forgets an open ticket

**Found by** a model that tested the log, as a lead.

**How it shows.** A value's backup is cut off and replaced, and an open ticket is then made. The operator recovers on that backup, without the others, and accepts. The owner was only paused, and comes back. The ticket holds nothing, so once nothing else holds the value its load raises `HandleExpired`.

**Cause.** In the recovered table the old backup is in sync. It becomes the owner, and its inventory overrides the tickets of the host that returns.

**Given up,** after an attempt that failed. We built [a revival](../superseded/going-back.md#reviving-a-group): if the group has been retired, the returning host's join brings it back, with its values and tickets. The test passed.
But with other values in the group, the load still raised `HandleExpired`. And a ticket that had been loaded since the recovery was open again: it still held its value after 15 s, and loaded a second time. So it did not land.

No fix can reach every case. The old backup has seen the same whether or not a ticket was made. If none was, it must free the value within 15 s of the last holder's going, which may be before any other keeper returns.
To merge the tickets of a host that does return in time would save some. We did not build that: the owner keeps no record of ended tickets, so it would bring back those that were loaded since the recovery, and they would hold their values for good.
The converse, a ticket that had ended and is open again, is part of [bug 3272](3272-an-ended-ticket-loads-again.md).

**Test.** `test_an_open_ticket_outlasts_its_keepers_going_back`, in `tests/faults/test_repairs_in_lost_views.py`, is expected to fail.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `only_a_ticket_that_was_made_since_holds_a_value`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged. `test_a_keeper_that_lost_views_replaced_is_no_reason_to_let_go` has the recovery on the old backup.
