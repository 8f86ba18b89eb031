# Bug 1470: sound hosts on a wall's smaller side were shut off for a while

**How it showed.** A wall stopped full packets between ten hosts and three. One of the three died, and the other two were shut off for 8 s, though they could dial each other. No repair goes to such a host, and no other was within their reach.

**Found by.** The developer of the second fix for [bug 912](912-two-walled-hosts.md).

**Cause.** The dead host had been the one that dialled them back. Each then asked the next members by id, and the next ten were behind the wall.

**Fix.** The first dial-back that fails starts a survey for walls, and members that are walled off are asked last (`daemon/dial_backs.rs`). If the survey ends after the third try has begun, the host is still shut off for a moment.

**Cost.** That survey.

**Test.** `test_the_smaller_side_of_a_wall_stays_fit_for_repairs` in `tests/networks/test_shut_off_hosts.py` fails without the fix.

**Attacked.** A tester saw the test pass 3 runs of 3, and fail on the code before. But a sound host with a queue of fetches took the other sound hosts for walled off, asked only three that could not dial, and shut itself off for 10 to 13 s (bug 1560, 3 of 3 runs). That did not happen before the fix, or without the fetches.
