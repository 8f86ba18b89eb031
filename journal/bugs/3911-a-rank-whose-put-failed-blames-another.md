# 3911: a rank whose put has failed blames another

**Found by** the audit's run `workers`.

**How it showed.** Two ranks were on a host that was being drained, so both their puts in one run failed. Each raised a `Refused` that named the other, and neither raised `NotSaved`.

**Cause.** A run looks at its own puts last. Another rank's failed part, or the news that the team has ended, came first.

**Fix.** A run that is about to raise `Refused` first looks at its own puts, and raises the error of one that has failed. `PeerGone` is left as it is.

**Cost.** Such a refusal comes up to 50 ms later, if a put is still under way. One that fails later than that is not seen.

**Test.** `test_a_rank_whose_put_fails_in_a_run_raises_that_error` in `tests/arrays/test_teams_ending.py`.
