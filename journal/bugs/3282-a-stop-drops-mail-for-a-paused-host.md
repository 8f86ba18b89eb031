# 3282: a stop drops its mail for a paused host

**Found by** the model that fixed [bug 3201](3201-a-drain-leaves-out-messages-behind-a-sent-put.md), as a gap in that fix.

**How it showed.** A worker sent 1 MiB to a worker whose node was paused, and its own node got SIGTERM. That ended within seconds. After the pause the message never came.

**Cause.** `Host::has_mail_to_deliver` leaves out the peers that it doubts, so that a dead host holds up no stop.

**Fix.** A stop waits for its mail to every member, until that has it or is expelled. So mail for a host that has just died holds a stop up for about 30 s. If that death has stopped the log, as with two hosts, nobody is expelled: the stop takes 63 s and exits with 1, where it took 3 s and exited with 0.

**Test.** `tests/leaving/test_stops.py`.
