# 3386: going back in one prefix hides the other

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With no fault, if one cluster saved ocean/ and air/ apart, a job that loads the ocean's save by its path and saves with no prefix hides air/ from every load, with only a line on stderr. cf8c3f30 has it too (by the code, the fix of 3325 in 9ad6e1ac brought it back).

**Cause.** `Found::follow` takes any two saves of one run for branches, though they never shared a name or an ancestor.

**Fix.** Two saves of a run are branches only if the later one's prefix, or one of its names, lies under the earlier one's prefix.

**Test.** `test_a_save_does_not_hide_its_runs_other_prefix` in `tests/saves/test_prefixes.py`.
