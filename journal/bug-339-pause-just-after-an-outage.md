# Bug 339: a host can survive a pause of just over 30 s that follows an outage of the registry

**How it showed.** With a limit of 9 s, the registry was out for 2 s. As that ended, three hosts were paused for 9.02 s. In 3 of 6 runs some kept their handles, and in none of 3 without the outage.

**Found by.** A tester of the fix for [bug 300](bug-300-suspension-after-a-cut.md), which had caused it.

**Cause.** A pause counts only if it began within 4 s of the last renewal. After any other the peers go by the lease. But they saw nothing of it in the outage, so they may be up to 3 s late, as before [bug 109](bug-109-pause-of-over-30-seconds.md).

**Still open.** No fix has been tried. The mark would have to say when it was made. The fix of bug 300 stays, since that bug ended a host that had to survive.

**Test.** `a_host_survives_no_pause_of_over_30_seconds_that_follows_an_outage`, in `crates/protocol/tests/hosts/membership.rs`, is expected to fail.
