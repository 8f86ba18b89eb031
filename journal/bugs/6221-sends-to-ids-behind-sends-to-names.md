# Bug 6221: awaited sends to an id time out beside many that wait for names

**Found by.** A model that tested the clients and connectors.

**How it shows.** A coordinator has 1,000 tasks that each wait to send to a member's name. Meanwhile it answers a running worker by its id. One answer takes about a second, and of 1,000 nearly all raise `Timeout`, the last after 64 to 83 s on busy cores. By name they take 0.2 s in all.

**Cause.** To keep their order, `_await_earlier_sends`, in `aio.py`, asks the node whether that id holds each name that has a waiting send. That is one round trip for each pair. [Bug 6222](6222-with-no-leader-a-send-to-an-id-waits.md) has the same root.

**Not fixed.** A worker has at most one name, from its start, so one remembered answer for each id would do. No call gives an id's name yet, and it was not built.

**Test.** `test_sends_to_an_id_are_not_held_up_by_many_that_wait_for_names`, in `tests/processes/test_aio.py`, is expected to fail. It measures time, so it is not strict.
