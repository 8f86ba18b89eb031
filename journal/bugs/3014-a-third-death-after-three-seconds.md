# Bug 3014: a third voter that dies 3 s after two others can stop the log

**Found by.** A model that tested the log.

**How it shows.** The manual says that five hosts survive more than two deaths if those are 3 s apart. With the third at 3.01 s, 7 of 175 clusters were left with no leader.

**Cause.** A new leader counts a voter's silence only from its own election, unless that voter was the last leader (`crates/control/src/voter.rs`). So the second dead voter is dropped after 2.5 to 3.5 s, and until then one more death leaves no majority.

**Fix.** A leader whose predecessor fell silent counts the second before its election towards each voter's silence. So one that it has never heard is replaced after 0.5 s.
In 400 simulated clusters, five voters became three after 2.3 to 3.3 s before, and after 1.3 to 2.3 s now. An election with a split vote takes a second or two longer.

**Cost.** A live voter that is silent for the first half second after an election is replaced, and gets a vote again later.

**Test.** `test_five_hosts_survive_two_deaths_and_a_third_3_s_later`, in `tests/membership/test_log.py`, and `five_hosts_survive_two_deaths_and_a_third_three_seconds_later` in `crates/control/tests/log`.
