# Bug 3502: a drain throws away a sent put

**Found by** a model that tested the core under faults.

**How it showed.** With no fault, on a network of 1 Gbit/s, a worker sent the future of a put of 200 MB and exited. `moorings drain` of its host exited with 0 after 0.2 s, and the receiver's handle raised `NotSaved`. A SIGTERM in place of the drain delivers the value. cf8c3f30 does the same.

**Cause.** `Cluster::drain` gives up the groups first, and waits for the mail last. The newcomer confirms an inventory without the unsaved value, and replaces the owner. `Puts::install` forgets the attempt, and `why_hopeless` voids the put as `Draining`.

**Fix.** The drain first waits for the puts that had been sent when it began, as for [other mail](3228-a-drain-waits-for-mail-without-end.md). Those that are sent later may still raise `NotSaved`, as the manual says.

**Test.** `test_a_drain_lets_a_sent_put_finish` in `tests/leaving/test_drains.py`.
