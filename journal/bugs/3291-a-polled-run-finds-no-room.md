# Bug 3291: a polled run failed for room that was about to be free

**Found by.** The model that fixed the teams, while trying its fix.

**How it showed.** Two ranks exchanged 13 MiB with `timeout=0`, on stores of 64 MiB. The second or third run raised `StoreFull`. cf8c3f30 does the same, but now that ended the team.

**Cause.** A put whose time runs out while it waits for room raises `StoreFull`, however short that time was.

**Fix.** In a team's call it raises `Timeout`, until the call has lacked room for 1.5 s. Thirty such runs then passed, with and without spilling. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_short_try_that_finds_no_room_for_a_moment_leaves_the_run_to_be_repeated` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
