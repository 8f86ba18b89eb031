# Bug 747: a host that couldn't pull was chosen for every repair

**How it showed.** One host of five answered on its links, but its firewall stopped outgoing connections, it couldn't look up the others' names, or its link lost large packets.
A sound host died, and every repair chose that host as the least loaded. A second died 30 s later, and 20 of 60 saved values raised `ValueLost`.

**Found by.** A tester of operations.

**Cause.** As in [bug 741](741-a-host-that-cannot-be-dialled.md), fitness came only from the links. The fix of [bug 795](795-a-lossy-backup-is-never-replaced.md) replaces such a backup only after 30 s, only once, and not in a drain.

**Fix.** That of bug 741. A dial-back fails in all three cases, so the host is shut off within seconds, whether or not a repair has tried it. Such hosts are passed over, in drains too. For those that can dial each other, see [bug 912](912-two-walled-hosts.md).
A link that loses only some of its large packets may let dial-backs through. Since [bug 914](914-a-trickle-keeps-a-lossy-backup.md), such a host has a trial as soon as its repair crawls, and is replaced within seconds, in drains too.

**Cost.** See bugs 741 and 914. The workers of a host that only can't dial out could put before, and now can't.

**Test.** `test_two_hosts_can_die_10_s_apart_beside_two_that_cannot_pull`, in `tests/networks/test_shut_off_hosts.py`, fails without the fix.
For a lossy link, see bug 914, and `a_backup_that_gets_nothing_is_replaced_before_a_second_host_may_die` in `crates/protocol/tests/unreadable.rs`.

**Attacked.** A tester reran the three forms (firewall, names, MTU) once each, and no value was lost; the new test fails on the code before the fix. Two hosts that could dial each other but nobody else were not passed over, and deaths 25 s apart lost 30 of 60 values, 2 of 2 times (bug 912). A host that lost 28% of its full packets was neither shut off nor replaced in 74 s (bug 914). See bug 741 for the harm that false alarms did.

**Attacked again.** A tester of the fix of bug 914 reran this bug's first script: all 60 values survived two deaths. The test with a lossy host fails on the code before, for a death and for a drain, and passes now. The changed test of the protocol keeps its 8 s and its demand, but is told of the crawl and the trial's verdict, which the test on real processes covers.
