# Bug 914: a lossy backup that got a value now and then was not replaced

**How it showed.** One host of five lost 28% of the full packets that came to it. A sound host died, and repairs chose the lossy one. After 74 s over 110 of 180 values were still short of a backup, and a second death lost 60.

**Found by.** A tester of the fixes of [bug 747](747-a-host-that-cannot-pull.md) and [bug 795](795-a-lossy-backup-is-never-replaced.md).

**Cause.** There were two. Each lacked value that arrived began the 30 s of bug 795 anew. And a newcomer whose pulls neither end nor stall gives way only if it is found slow, but only puts and fetches led to a trial.

**Fix.** The 30 s count from the first stalled repair until the backup has everything (`keeper/mod.rs`). That alone did not mend the case.

So a follower now tells its owner when a repair *crawls*: in 0.5 s its pull has neither ended nor had 4 MiB more. It says so again after 2 s, 4 s and so on. The owner holds a [trial](../decisions/slow-hosts.md) of it against another host.
If it loses, the old rules do the rest: a slow newcomer gives way, and so does a slow backup that lacks values, to one that has everything. Time alone dismisses nobody. A repair that flows has no trial,
and one that crawls because of its source, or on links that are all slow, acquits the follower.

A newcomer that gives way throws away what it has copied. So once slow ones have cost a repair 10 s, each next one is spared for as long as they have cost beyond that (`Attempt`, in `keeper/repair.rs`).
Even if every verdict is false, a long repair takes only about three times as long.

Two relatives are mended too. A slow newcomer was kept if it was the only host in another rack: now a sound host in the same rack gets the copy first. And a trial could take a second lossy host for its reference twice, and acquit.

The case is now repaired in 3 s, and all 180 values are read. So it is with 2% to 90% lost, and with values of 17 kB to 100 MB. Nobody was found slow in ten repairs of up to 25 s on sound hosts, with capped links or busy processors.

**Cost.** One more message, in wire version 33. A repair that crawls costs a few MB of zeros, about a dozen times in an hour. A group may have both copies in one rack for as long as the other rack has only slow hosts.
A sound backup that still lacks values 30 s after a repair stalled may be replaced, which copies its group once more.

**Test.** `test_a_repair_leaves_a_host_that_loses_large_packets_within_10_s`, in `tests/networks/test_shut_off_hosts.py`, fails without the fix. So do `a_backup_that_gets_a_value_only_now_and_then_is_replaced`, `a_newcomer_whose_pulls_only_trickle_is_replaced`
([changed](../runs/test-changes.md#a-lossy-host-in-the-protocols-tests-bugs-747-and-914)) and `a_long_repair_ends_though_each_newcomer_seems_slow_while_it_fills`, in `crates/protocol/tests/unreadable.rs`, and `it_makes_way_though_it_alone_is_in_another_rack`, in `keeper/repair.rs`.

**Attacked.** A tester only read the first fix and its test, and found no way for it to drop a copy: it changes only when a replacement begins. The case that showed the bug was not rerun, since its page says that it still fails.

**Attacked again.** A tester reran the first script, which passed, and saw both cases of the new test on real processes fail on the code before. Repairs took as long as before when every link, the source's, or every candidate's was slow (one run each), and beside a slow rack the second copy came in 5 s, not 30, and reached that rack at 34 s. When every candidate lost 10% of its large packets a repair still ended, but in 16 to 18 s, where it took 9 to 13 (3 runs each). The two changed tests of the protocol keep their demands and times, but are told of the crawl and the trial's verdict, so only the test on real processes shows that a lossy host is found.
