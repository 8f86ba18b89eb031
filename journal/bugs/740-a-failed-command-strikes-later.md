# Bug 740: a `moorings unpublish` that had failed later removed a newer checkpoint

**How it showed.** The node that was asked was paused, or lacked the registry, and the command timed out or was interrupted. The job then published a new checkpoint under that name. The node went on, and removed it.
An interrupted `moorings restore --without n4` likewise expelled a healthy host later, and `moorings cancel` ended a ticket.

**Found by.** A tester of the operator's tools.

**Cause.** Only `expel` looked at whether its command was still there ([bug 6](006-failed-expel-strikes-later.md)).

**Fix.** No command begins once it has hung up. An `unpublish` looks again before each step, and is then called off as a worker's call is. So it can swap only a record that it read while the command waited. At first it looked one step late ([bug 834](834-a-hung-up-unpublish-still-commits.md)).
A restore that leaves hosts out looks again once it has heard the members, and before it expels each host. A write that is already on its way may still land, as in bug 6.

**Cost.** An interrupted `restore --without` must be given again.

**Test.** All five cases in `tests/membership/test_expelling.py` fail without the fix.

**Attacked.** A tester reran the first case, which passes, and saw the five tests fail without the fix. A `restore --without` that was killed at five of its requests, on a sound registry and on an emptied one, expelled nobody (10 of 10), and an `unpublish` killed at each of seven spared a newer checkpoint. But it still sends its commit if the hang-up is first noticed just before that, and after a conflict it so removed a newer checkpoint, four times of four (bug 834). `cancel` and `drain` were not attacked.
