# Bug 3893: a Dask client that dies as it submits leaves its arguments' values

**Found by.** The fine print admitted it. The model that fixed bug 3891 gave it a number.

**How it shows.** A client is killed after `submit`, before the graph has left its process. The values of the arguments stay until `moorings cancel`. Since [bug 3891](3891-a-ticket-ttl-frees-a-tasks-arguments.md), that is so with a `--ticket-ttl` too.

**Cause.** An open ticket holds them, and only the scheduler would end it.

**Given up**, with no fix tried: both ways change every `submit`, for a leak that needs a death in one instant. The client could hold them itself until the scheduler says that it has read the graph, but one that exits after `fire_and_forget` would then free them early. Or it could tell the scheduler of the ticket first, as a shuffle does, which adds a round trip to each `submit`.

**Test.** `test_a_client_that_dies_as_it_submits_leaves_no_value` in `tests/with_dask/test_side_paths.py` is expected to fail.
