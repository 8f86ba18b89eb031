# 4143: a `plan` that is repeated after it returned leaves every rank waiting

**Found by** a model that tested teams, with four ranks whose timer's handler raised every 13 ms. It showed in 4 of 1,031 teams, and in none of 1,419 with no timer.

**How it showed.** A signal lands just after `plan` has returned on one rank, which takes it for an interrupted call and repeats it. The others go on to `run`, with `step=`. All time out at every try, or wait for good.

**Promise.** The guide gives `step=` as the way to catch such a signal, but `plan` takes none.

**Cause.** A team's calls and a plan's runs are numbered apart, in `arrays/calls.rs`, so no rank hears a call that it could refuse. The fix of [bug 3055](3055-an-interrupted-run-is-run-twice.md) left this.

**Given up**, with nothing built. One rank is in a second `plan`, and the other in a run of the first. A correct program does the same, if each rank runs the first plan in one thread and makes the second in another, and one thread on each rank is late. To refuse the one refuses the other. A `step=` for `plan` would not be enough, since ranks in different series of calls compare nothing. With timeouts, the ranks get `Timeout`.

**Test.** `tests/arrays/test_repeated_calls.py` is expected to fail.

**How it ended.** Fixed by [one series of calls](../decisions/naming-teams.md) for a team and all its plans. The second `plan` and the run have one number, so the first rank to see the other's message ends the team. The twin, which runs a plan in one thread and makes another in a second, is now refused, and needs two teams. The test is unchanged, but for its mark.
