# 4025: a Dask result that is made again keeps its old value

**Found by** a model that tested the clients and connectors.

**How it showed.** A program keeps four futures whose results are handles. Their Dask worker is killed twice, and Dask computes them again each time. There are then 12 values, though nothing can reach eight of them. Those stay for as long as the futures, so a long run grows with each death. It passes with no kill.

**Promise.** Crashed workers pin nothing, and the guide says that a result holds until Dask releases it, as Dask does when its worker dies. The guide's next sentence promises only that nothing is left once the tasks are forgotten.

**Cause.** `OnScheduler.hold` in `dask/_plugins.py` adds each result's handles to one list for its key, and `transition` empties that only when the key is no longer needed. The hold is for a pickle that is on its way as the worker dies, but nothing ends it once that has been read.

**Given up.** One attempt ended the old hold once the task had ended again. It passed this bug's test, and freed a value early.
A client was still unpickling a result of 32 MiB when its Dask worker was killed and the task ran again. Its handle raised `HandleExpired`, in a direct `gather` and in one through the scheduler. Both work today.
`test_a_result_on_its_way_outlives_its_worker` misses that, since its small result is unpickled on the loop that the scheduler shares.

The scheduler does not hear when a client has read a result, and a reader may be paused for any time. A fix needs each client to report its reads, and was not built. The old values go with their futures.

**Test.** `test_a_result_that_is_made_again_lets_go_of_its_earlier_value` in `tests/with_dask/test_failures.py`, an expected failure.
