# 4025: a Dask result that is made again keeps its old value

**Found by** a model that tested the clients and connectors.

**How it showed.** A program keeps four futures whose results are handles. Their Dask worker is killed twice, and Dask computes them again each time. There are then 12 values, though nothing can reach eight of them. Those stay for as long as the futures, so a long run grows with each death. It passes with no kill.

**Promise.** Crashed workers pin nothing, and the guide says that a result holds until Dask releases it, as Dask does when its worker dies. The guide's next sentence promises only that nothing is left once the tasks are forgotten.

**Cause.** `OnScheduler.hold` in `dask/_plugins.py` adds each result's handles to one list for its key, and `transition` empties that only when the key is no longer needed. The hold is for a pickle that is on its way as the worker dies, but nothing ends it once that has been read.

**Open.**

**Test.** `test_a_result_that_is_made_again_lets_go_of_its_earlier_value` in `tests/integrations/test_results_that_are_made_again.py`, an expected failure.
