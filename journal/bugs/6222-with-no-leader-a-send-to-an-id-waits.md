# Bug 6222: with no leader, an awaited send to an id waits for one to a name

**Found by.** A model that tested the clients and connectors.

**How it shows.** The only voter is paused. One task sends to a name, and waits for the leader, as it may. Another sends to the id of a different worker, and raises `Timeout`, "waiting for earlier sends to that worker". Messages to ids should go on for 30 s, and the blocking `send` does succeed.

**Cause.** `_may_be_holder`, in `aio.py`, asks the log whether the id holds each name that has a waiting send. With no answer it assumes that it does.

**Not fixed.** The id's own host knows its name, and could be asked in place of the log. That needs a new message, and would also end [bug 6221](6221-sends-to-ids-behind-sends-to-names.md). It was not built.

**Test.** `test_with_no_leader_a_send_to_an_id_does_not_wait_for_one_to_a_name`, in `tests/processes/test_aio.py`, is expected to fail. It is not strict, since the send by name must be the first to wait.
