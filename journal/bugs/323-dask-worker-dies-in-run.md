# Bug 323: a Dask worker that dies as it answers `run` left a ticket

**How it showed.** A function in `client.run` returned a handle, and its worker was killed before the answer had gone. The value stayed until `moorings cancel`.

**Found by.** A tester of the fixes for bugs 221 and 233.

**Cause.** An open ticket held such a handle on its way, and only the dead worker knew of it.

**Fix.** The answer has no ticket. As with a task's result, the worker holds its handles and sends them to the scheduler, and it flushes that before it answers. Both let go once the client has read the answer or is gone, as in [bug 420](420-dask-queue-frees-its-items.md). So the death of either frees nothing early. If the scheduler's node can't be reached, the answer has a ticket as before.

At first the worker named itself by its address, which the scheduler may spell otherwise. One with a host name in `--contact-address` was never told to let go, which was bug 564. It now gives its id.

A task that is killed as it submits or scatters handles is a client that is killed, which is among [the guide's limits](../../docs/guide/dask.md#limits).

**Cost.** A worker that returns handles waits for the scheduler's node, for up to 10 s if that is silent, and gets one more request afterwards.

**Test.** `test_a_worker_that_dies_as_it_answers_run_leaves_nothing` and `test_an_answer_to_run_that_cannot_be_read_leaves_nothing` in `tests/with_dask/test_datasets_and_answers.py`. `test_an_answer_to_run_outlives_its_worker` and `test_an_answer_to_run_outlives_the_schedulers_node` guard against an early free. For bug 564, `test_a_worker_with_a_contact_address_lets_go_of_its_answer_to_run`.

**Attacked.** A tester saw its test, which is the case that first showed it, fail without the fix. With the scheduler's node paused, `run` answered rightly in 5 s, and so did 30 calls across that node's kill and restart; neither left anything. But a worker whose contact address has a host name never let go of its answers, which the fix caused: bug 564.

**Attacked again.** A tester had `client.run` return a carried handle while no backup could be made. It raised `ConnectionError`, gave the handle once the host was back, and left nothing. The release by the worker's id was only read.
