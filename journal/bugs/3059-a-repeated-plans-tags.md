# Bug 3059: a repeated `plan` gave the ranks different tags

**Found by.** A model that tested the Python client.

**How it showed.** Rank 0 timed out between two answers. All got a plan, and its runs waited for ever.

**Cause.** The repeat decided again, and drew a new random tag.

**Fix.** Rank 0 keeps its answers, and a plan's tag follows from its team's count and its call's number. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_plan_that_rank_0_hands_out_over_two_tries_is_one_plan` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
