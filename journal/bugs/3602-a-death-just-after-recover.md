# 3602: a death just after `recover` stops the log again

**Found by** a model that tested the log, as a lead.

**How it showed.** Three hosts were left after a recovery, and one was killed as the command returned. The other two had no leader.

**Cause.** A recovery begins with one voter, and the command returned before the others had votes.

**Fix.** The command waits for that, for up to 2 s.

**Test.** `test_three_hosts_survive_a_death_as_soon_as_they_have_been_recovered`, in `tests/membership/test_log.py`.
