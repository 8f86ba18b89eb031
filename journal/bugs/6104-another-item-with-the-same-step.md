# Bug 6104: another item with the same step is confirmed and lost

**Found by.** A model that tried other systems' public bug reports on Moorings.

**How it showed.** A model appended its temperature and then its salinity, each with `step=day`. The second call returned a number and added nothing. A team's writer did the same.

**Cause.** The table knew a repeat by its step alone, and so did each rank of a team.

**Fix.** A writer remembers a checksum of the last item whose call returned, and refuses another under that step. A rank compares its tiles with the value that it stored. After a call that raised, the same step carries it on. The refusal ends no writer. [The decision](../decisions/what-a-repeat-is.md) has the options.

**Cost.** An append with a step takes a CRC of its bytes. A rank holds its last step's value until its next write or its writer's end, which takes extra room only if the stream is unpublished meanwhile. A program that repeats a call which had returned, with a new put of the same data, is now refused.

**What went wrong.** The first fix caused [bug 6275](6275-a-cancelled-append-stops-its-writer.md). Two old tests had relied on the bug: they wrote step 0 twice on rank 0, with other keys.

**Tests.** `test_another_item_with_the_last_step_is_refused_and_the_writer_goes_on`, `test_other_fields_with_a_teams_last_step_are_refused_and_the_writer_goes_on`, `test_calls_that_succeed_and_then_meet_a_signal_are_carried_on`, `test_c_refuses_the_same_and_its_threads_add_to_one_step`, in `tests/streams/test_nothing_is_dropped.py`.
