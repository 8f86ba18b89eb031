# Bug 3751: `status` times out beside a slow host

**Found by.** `test_status_says_when_one_rack_has_both_copies`, which failed 5 times in 70.

**How it showed.** A repair filled a host's link of 16 Mbit/s. `moorings status` on another host gave up after 15 s.

**Cause.** A survey asks again until all hosts answer in one view. The slow host was behind, and took seconds each time, but never the 6 s that make it late. That is from reading the code.

**Fix.** A host that has twice taken over 2 s in one survey counts as late.

**Test.** That same test, in `tests/keeping/test_backups.py`. It failed 12 times in 150 without the fix, and never in 96 with it.
