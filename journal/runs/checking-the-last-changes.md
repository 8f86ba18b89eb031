---
topic: Knowing that it works
summary: "A second reader's verdict on each changed judge and test, and trials of the rules that changed after dfe92152."
---

# Checking the last changes

Someone who wrote none of it read every change to the code and the tests since dfe92152, and tried the new rules on real nodes, on four cores.
The audit's judge had gained an excuse that was too wide and a false objection, and one limit had been raised. All three are mended. No fault of the store was found.

## The audit

The numbers are those of [the last audit](the-last-audit.md#changes-to-the-load-and-the-judge). Each was compared with the brief, and with the manual as it stood at dfe92152.

| change | verdict |
| --- | --- |
| 1 and 2: when the load makes and lets go of a team | The load was wrong. It did what the guide says is refused, and the judge is the same. |
| 3: storing a failed put's handle | The judge was wrong, since the reference already promised that error. It allows that one error, which needs its own cause, and now refuses a success. But it also caught a run's `Refused` that quotes that error, so `spill-full` objected falsely in the second audit. The rule of dfe92152 judges those again, and by it that record holds. |
| 4: `ValueLost` from `publish` | The judge was wrong, since the guide to checkpoints already promised it. It is **looser**: any earlier damage to all of a value's hosts explains the error, as it does for a fetch. |
| 5: a teammate that is late | The old judge was wrong in `frozen`, but **the new one was too loose**. See below. |
| New rules and runs, and the sharing of cores | They only add. Older runs keep their seeds, faults and limits. |
| The promises' new row on a slow keeper | The fine print already said this of ticket calls. **It is new for `publish`,** which was said to wait only for silent keepers and repairs. The judge still objects to such a wait of over 5 s. |

### A late teammate

Change 5 explained any wait of a team by a teammate that had been in an earlier team 5 s before the call's end. That had two holes.

- It needed no fault. A store whose teams fell ever further behind would have passed, if each call took under 11 s.
- A team forms every 2 s. So a `Timeout` or `Unavailable` that came at once, for no reason, would often have passed.

Now the earlier team must overlap the call, and be part of a backlog that goes back, team by team, to one that met a fault. `test_a_plan_may_wait_only_while_a_fault_has_made_a_rank_late` has both holes.
This still allows more than at dfe92152, where the fault had to be near the call itself.

| record | what it shows | old | change 5 | now |
| --- | --- | --- | --- | --- |
| `frozen` | After the faults, teams were 20 s behind, and caught up steadily. The last rank came 9.9 and 10.4 s after the first, and each plan was made within 0.2 s of that. | 2 objections | none | none |
| `pairs` | Under one cut link, which should cost teams nothing, runs took up to 3.7 s, and teams fell 10 s behind. Some node was starved of a core for 117 s of the record. | 6 | none | 2 |

So change 5 had hidden timeouts that no fault explains. Starvation is their likely cause, but the judge must not assume that.

## Other tests

| test | change | verdict |
| --- | --- | --- |
| An open ticket whose node is expelled in its load; shuffled groups; a Dask client killed after `submit`; a part from the other keeper | Each waits for the state that its scene needs. | As strict. |
| Dask's clusters | Dask no longer closes a nanny whose worker is slow to restart. | As strict, for the store. |
| A dead node's pin | It waits up to 15 s for the worker to hear of the death, and then demands `Expelled`. | Looser in that wait. No instant was promised. |
| `async for` ends at `close` | It waits up to 10 s for five messages, and not 0.2 s after a `flush`. | Looser in time. The test has no fault, and no such time was promised. |
| A halo of 400 MB; a fetch that is cut half way | Packets of zeros are not counted. | As strict for a value's bytes, which are random. Blind to what trials of speed send. |
| `Hosts.losing` | All pairs are cut at once. | The same limits. But these tests no longer meet a cut that spreads, by chance. |
| A spare team that is kept | News arrives before the next step. | The same demands, of fewer orders of events. It had failed on a `PeerGone` that comes before the `Refused`, which the guide now mentions. |
| Four tests that list processes | psutil's cache is cleared first. | As strict. |
| The shape of a chain of hosts | Hosts keep their places in it. | Looser: it can't notice a host that leaves too soon. The test of a broken, silent or lying host still bounds what the source sends. |
| 40,000 awaited calls; links that are all slow; a suspended job; two racks; a long enumeration | They run alone. | The same limits and loads, but **no longer beside other tests**. `make test` still runs each. |
| Slow tests | 20 run at once, and not 32. | Each has less beside it. |
| The row `failure` of `bench scale` | It gained streams, and its `status` got 60 s in place of 5. | That eased a limit in the test of four nodes. Up to 100 hosts it is 5 s again. |

## Trials

| rule | trial | result |
| --- | --- | --- |
| [A longer grace](../bugs/5891-a-stall-hides-the-cause.md) | 21 kinds of call, one of them awaited, wait for paused hosts. Then the same, with their own node paused half way. | A stall costs at most 1.01 s more. Without one, no call took the longer grace. Ctrl-C got through within 0.15 s, and a cancellation at once. The reference's bound has risen from 0.1 s to 1 s for this case. |
| The same | We searched the Python tests for those that pause something, give a timeout and limit the time. | None of the 13 pauses a timed call's own node while that call waits. `test_no_call_hangs_past_its_timeout` and two new tests passed 18 times of 18 with delayed threads. |
| Rank 0 alone tells of a writer's failure | 801 teams of five processes, with no timeouts, and 291 of those with delayed threads. At one of 12 stages, from before the opening to the close, a rank is killed, paused, closed, raises or gives a wrong tile, or its node is killed, paused or expelled. In some, rank 0 is then killed or paused too, and in some the stream is full. | No rank hung, no step was mixed, and none that was confirmed was lost. Ranks now wait for a paused rank 0 to hear of another's failure, and the guide says so. |
| Rank 0 asks about its ranks together | 1,100 ranks, so two batches. Rank 0 polls with `timeout=0`, also on a paused node. A rank fails, or has gone, in each batch. | Every rank got the right error within 2.3 s, and the team could open another writer. |
| Threads on demand | Three hosts, two of them cut apart: 40 workers, pulls of 30 MB by a detour, and 60 silent callers at each port. Then the third host quits during a pull of 200 MB. With no limit, with no thread to be had, with threads refused at random, and with no descriptor for 3 s. | All bytes were right, no node panicked, and each exited with 0. With no threads it took 2.8 s in place of 2.3. A node with a state directory has three more threads than the 12 that are tested. |
| Voters give way, and heartbeats are stamped | The leader and another of five voters are killed (48 times) or paused (48). One of three is killed as another is stopped (47). | The log worked again within 1.6 s, and after every stop. By reading, giving way keeps a voter's vote, and puts off an election by one tick for each request of a rival. |

## Not tried

- The longer grace from C and Fortran, which call the same Rust, and whose references give no bound. The Rust tests were not searched for pauses.
- A failure to start the thread of a team's writer, and a team's writer under cut links.
- The changes for over 128 and over 256 hosts, and for racks, were only read. So was [the fix of bug 5911](../bugs/5911-an-expelled-rank-blames-another.md).
- We did not run the audit, but judged its records again.
