<!-- `make journal` writes this page. -->

# Runs and reviews

## Knowing that it works

- [A verdict on each promise](promise-verdicts.md). A verdict on each of the 100 promises.
- [Attacking the threat model](security-review.md). Each claim, what was tried against it, and the four that did not hold.
- [Bugs, and the runs that showed them](bugs.md). Each one, with the run that showed it.
- [Changes to tests, checked by someone else](test-changes.md). Whether each is as strict as before.
- [Checking shedding, and lookups beside repairs](checking-shedding.md). A deadlock behind a slow consumer, lookups beside a silent former owner, and a verdict on each changed fault test.
- [Checking the last changes](checking-the-last-changes.md). A second reader's verdict on each changed judge and test, and trials of the rules that changed after dfe92152.
- [Checking the overdrafts and the moves](checking-overdrafts-and-moves.md). Four bugs, and the judge of room.
- [Delaying threads](delaying-threads.md). The slow tests and the expected failures, with single threads delayed at random.
- [Earlier figures](earlier-figures.md). Release 0.2.0, and the builds between it and those series.
- [Figures before the final runs](figures-before-the-final-runs.md). The page on performance as it stood at dfe92152, with figures of six different builds.
- [Figures with direct messages](figures-with-direct-messages.md). Every run of four series, in which the p99 at full load gained nothing.
- [Garbage at a real node's doors](garbage.md). Attacking real nodes while honest workers carry on.
- [Nine seeds that failed, and three joins that go unread](unread-joins.md). One id for two nodes, and three joins that the simulator's judge misread.
- [Separate machines](separate-machines.md). The load and the faults across a real network.
- [Suspicions](suspicions.md). What became of each.
- [Testing the changes to room, slow links and bound ranks](testing-room-and-slow-links.md). A tester's attempts on the changes to room, slow links and bound ranks, and its verdicts on the tests that changed.
- [Testing the fixes after ac44cf98](testing-the-fixes-after-ac44cf98.md). Three rounds of testers on the fixes after ac44cf98, and what the first whole run of the tests found.
- [Testing the new data path](testing-the-new-data-path.md). Lent pages and standing connections gave no wrong, lost or leaked byte under faults. Four regressions in room and speed were found and fixed, and one removed test has no successor.
- [Tests that fail now and then](rare-failures.md). Running the suite on too few cores, and the bugs that it showed.
- [The audit](audit.md). Every promise, what checks it, what that found, a trial as a new user, and what is still unchecked.
- [The baseline](baseline.md). The figures of the first build that worked.
- [The changes in full](changes-in-full.md). Every fix and gain that the changelog listed up to commit dfe92152, before it was shortened.
- [The first round's figures](first-round-figures.md). Every series up to 84e6679.
- [The harsher mix, with in-sync keepers](harsher-mix.md). Finding its plan again, and its runs with in-sync keepers.
- [The last audit](the-last-audit.md). Each promise with its judge, and the whole audit twice: one wrong error fixed, no loss, and two ways in which it can still object.
- [The numbered bugs](bug-list.md). A page for each that reviews of the code have found, and what the fixes cost.
- [The promises, after lent pages and shedding](promises-after-lending.md). Twelve runs under faults, with long values, full stores and lost leaders: no breach, and one objection that was the load's.
- [The promises, after pushes and learned backups](promises-after-pushes.md). Ten runs under faults, with steady consumers and streams, and no breach.
- [The promises, after safe mail and moving backups](promises-after-safe-mail.md). Six runs under faults with no breach, what they left out, and a verdict on the judge of random histories of saves.
- [The scripts of the first 111 bugs, run again](first-scripts.md). The scripts of the first 111 bugs, run again.
- [The second audit](audit-second-round.md). The promises, judged again from outside after recovery was rewritten.
- [The second round's earlier figures](second-round-figures.md). The series before the release's own.
- [The tests that changed with detours, slow hosts, spilling and published names](test-changes-sick-hosts.md). The same, with what was repaired and what was left.
- [The tests that changed with the in-sync rules, and whether each is as strict](test-changes-recovery.md). A second reader's verdicts, and what was restored.
- [What Moorings promises](promise-list.md). Every promise, with its last verdict under faults.
- [What the fixes after cf8c3f30 cost, and what testing them found](what-the-fixes-cost.md). The full load before and after, and where fixes caused bugs.
- [What the manual admits](admitted-limits.md). Which of its limits are bugs.

## Languages and tools

- [A second reading of global arrays, saves and other libraries' arrays](reading-arrays-and-saves.md). Their promises under kills and pauses, and seven faults.
- [Checking the rule for teams](checking-teams.md). What was tried, and a verdict on each changed test.
- [Checking the rules on values](checking-the-rules-on-values.md). What a second model broke, and what held.
- [Nine bugs that seemed beyond a fix](what-stays-unfixed.md). Each attempt to break their arguments.
- [Trying saves in doubt and salvage](trying-saves-and-salvage.md). What held, what could not be narrowed, and a verdict on each changed test.

## Streams and teams

- [Checking a team's writer, plans of blocks and joins](checking-teams-and-steps.md). What an outsider broke in the writer.
- [Checking pushes, transfers on the loop and learned backups](checking-pushes-and-learned-backups.md). Slow links, full and expelled receivers, and two bugs in short turns.
- [Checking saved streams, and steps in C and Fortran](checking-saved-streams.md). A second reader's trials of streams in saves, and of a team's steps in C and Fortran, under faults.
- [Checking streams](checking-streams.md). A recorder of writers, readers and plots under faults, and five bugs outside the table.

## The client's rules

- [Reading the client](reading-the-client.md). Four faults that a second reading found, and what held.

## The exchange, and scale

- [A reading of the changes for bursts and for overload](reading-bursts-and-overload.md). A late expulsion, and two weak tests.
- [A second reading of direct delivery](reading-direct-delivery.md). Four faults that a second reading found, one of them a leak.
- [A second reading of unrecorded groups, keyed sums, the shelf and protection keys](reading-groups-and-sums.md). A second reading of those, and three faults with one cause.
- [Checking full stores](checking-full-stores.md). A huge put that short ones starved, and a verdict on each changed fault test.
- [Checking lent pages](checking-lent-pages.md). A second reader's trials of lent pages, urgent output and decoding without Python, and why the test of a tree failed.
- [Checking the waits of calls, and shuffles](checking-calls.md). A second reader's trials of deadlines by progress and of shuffles, and why two tight seeds were slow.
- [Has a node become dearer?](has-a-node-become-dearer.md). A node costs what it did at 8aeee3aa, and both builds collapse alike on too few cores. Streams add work on every host.
- [Hundreds of machines](hundreds-of-machines.md). 256 lose a rack, 10,240 workers lose a host, and the judge misread their clocks.
- [Safe mail, checked by an outsider](safe-mail-checked.md). Four bugs, what held, what `dumps` and `publish` now cost, and a verdict on each changed test.
- [Stepping ranks beside ac44cf98](stepping-ranks-beside-ac44cf98.md). On one machine, stepping ranks take 0.79 of ac44cf98's median and 0.67 of its p99, which is within 1.5 times sockets. The main job gains nothing.
- [The final figures](final-figures.md). Every run of 58809d91 beside three older builds and its peers, and ten minutes at full load, whose memory was not flat.
- [The main job on separate machines](the-main-job-on-separate-machines.md). On sixty machines an exchange takes twice its limit, and slow machines make its p99. Stepping ranks match sockets with 1 MB, and with standing connections at 64 KB too.
- [Two questions of scale](two-questions-of-scale.md). Bound ranks scale as sockets do. 10,240 ranks lose a host and no step, but their readers wait 2 s.
- [What the fixes after ac44cf98 cost](counts-and-streams-beside-ac44cf98.md). 7dfe94c3 beside ac44cf98: the rate holds in the two runs that count, and a write of 40 fields blocks 16% longer.
- [Where the time goes](where-the-time-goes.md). Each phase of an exchange beside its limit, on sixty machines and on one, and why the last are last.

## The protocol

- [What a failed host costs](repair-figures.md). Ticket calls and second deaths, before and after repairs began early.

## The replicated log

- [A second reading of the ready line, bundles, stripes and fused sends](reading-the-redesigns.md). Verdicts on the changed fault tests, and one fault in fused sends.
- [Checking the log under load](checking-the-log.md). What the checker lacked, and the times of elections. Earlier checks were of the registry.
- [Reading the log for faults](reading-the-log.md). Eight faults in starting and stopping, and what held.
- [Recovery and freezing, checked by someone else](freezing-checked.md). Three bugs, and a verdict on each changed test and judge.
- [The checks of every promise before the log](earlier-promise-checks.md). The checks of the promises under the registry.
- [The tests that changed with the log and the client's rules](test-changes-for-the-log.md). A verdict on each fault test and judge that the two redesigns changed.
