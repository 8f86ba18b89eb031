# Bug 53: `workers()` left out the live workers of a paused host

**How it showed.** With one of three nodes paused for 3 s, it listed two of three workers, and raised nothing.

**Cause.** It waited for a host that was late, and skipped one that was silent.

**Fix.** It waits for every member, until that answers or is expelled. `moorings workers` still prints what it has, and names the hosts that did not answer.

**Cost.** With a silent host, `workers()` takes up to `expel_after`, or raises `Timeout`.

**Test.** `test_workers_waits_for_a_paused_host_and_leaves_nobody_out` in `tests/test_restarting.py`.

**Checks replaced.** The audit's judge let a list leave out the workers of a troubled host, and let no such host explain a `Timeout`. Now the list must have every live worker, and a host that is silent explains the wait.
