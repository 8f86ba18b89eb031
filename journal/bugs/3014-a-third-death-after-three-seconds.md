# Bug 3014: a third voter that dies 3 s after two others can stop the log

**Found by.** A model that tested the log.

**How it shows.** The manual says that five hosts survive more than two deaths if those are 3 s apart. With the third at 3.01 s, 7 of 175 clusters were left with no leader.

**Cause.** A new leader counts a voter's silence only from its own election, unless that voter was the last leader (`crates/control/src/voter.rs`). So the second dead voter is dropped after 2.5 to 3.5 s, and until then one more death leaves no majority.

**Still open.** No fix has been tried.

**Test.** `test_five_hosts_survive_two_deaths_and_a_third_3_s_later`, in `tests/faults/test_stopped_logs.py`, is expected to fail. It tries five clusters, and so misses more often than not. It is not strict.
