# Bug 3012: after a short cut, one death among three hosts stops the log

**Found by.** A model that tested the log.

**How it shows.** B's node is restarted during a cut of a few seconds between B and C, and its ready line has no warning. All are healthy for 20 s, and then C dies. A and B have no leader until an operator acts.

**Cause.** The log's connections take no detour, so B fails its trial as a learner. It is shunned for 30 s, though it is the only spare (`crates/control/src/staffing.rs`). Having nothing to do counts as settled, so the ready line says nothing.

**Fix.** A learner that fails its trial only gives way to other changes of voters. While there is none it stays, so it votes as soon as the cut heals. With no learner, a spare that has failed is tried again at once.
The ready line is as it was. During the cut there are two voters, which survive a restart, but not a death as well.

**Cost.** The voters go on dialling a spare that can't be dialled, for as long as a vote is free.

**Test.** `test_three_hosts_survive_a_death_after_a_restart_during_a_short_cut`, in `tests/membership/test_log.py`. `a_host_that_failed_its_trial_in_a_cut_votes_as_soon_as_that_heals`, in `crates/control/tests/log`, also has the lead that two cuts shrink five voters to three.
