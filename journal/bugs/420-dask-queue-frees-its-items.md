# Bug 420: a handle on a Dask `Queue` was freed on its way

**How it showed.** A task put handles on a `distributed.Queue` and let go of them. Each raised `HandleExpired` after `get`.

**Found by.** A tester of the clients.

**Cause.** Dask's pickle of a handle holds nothing, and the scheduler let go of an item as soon as it had written its answer.

**Fix.** The scheduler keeps its answer to a read of a queue, a `Variable`, a dataset or metadata until the asker says that it has read it, or the connection closes. The asker says so only once the answer is unpickled. No ticket is made, so a reader that is killed leaves nothing.

**Cost.** One more small message for each such read, which is not waited for. A client that has not called `attach` says nothing, so its last answer on each connection is kept until that closes.

**Test.** `test_what_the_scheduler_answers_is_held_until_it_has_been_read` and `test_an_answer_whose_reader_is_killed_leaves_nothing` in `tests/with_dask/test_datasets_and_answers.py`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. In processes and in threads, handles passed through queues singly, in batches, in containers and as futures, and nothing stayed. Of 200 gets that were cancelled at varied moments, or finished first, none gave a bad handle or left a value; Dask itself discards an item whose `get` is cancelled. Items that were queued when the scheduler's node restarted raise `Expelled`, which the guide's limits do not name for queues.
