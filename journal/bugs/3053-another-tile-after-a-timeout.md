# Bug 3053: `put_global` took another tile after a timeout

**Found by.** A model that tested the Python client.

**How it showed.** The call timed out in its put, under a paused node. The next step's tile was then taken for it.

**Cause.** Python made the put before the team knew of the call.

**Fix.** The put is made in Rust, inside the call, which is entered first. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_put_global_that_timed_out_in_its_put_takes_no_other_tile` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
