# Bug 235: an asyncio send by id overtook an earlier one by name

**How it showed.** Two tasks sent to one worker, the first by name and the second by id. The second arrived first, 20 times of 20.

**Found by.** A tester of the clients.

**Cause.** Sends waited in one line for each `to`, so a name, an id and a `Worker` had three.

**Fix.** A `Worker` stands for its id. A send by id also waits for the earlier sends to a name that that worker has, and the other way round. A name that nobody has holds up nothing, since a worker gets its name as it connects.

**Cost.** While a send by name waits, each send by id asks the node who has that name, unless that is known; and the other way round. If the node can't tell, the later send waits for the earlier.

**Test.** `test_sends_keep_their_order_however_they_name_their_receiver` and `test_a_send_that_waits_for_a_name_holds_up_none_to_another_worker` in `tests/processes/test_aio.py`.

**Attacked.** A tester had 4,500 tasks send by name, by id and to a `Worker`, with cancellations, timeouts and a name that nobody had. Exactly those that returned arrived, and in order. A send that waited while its name was taken over went to the new holder. The first case passes.
