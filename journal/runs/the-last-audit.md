---
topic: Knowing that it works
summary: "Each promise with its judge, and the whole audit twice: one wrong error fixed, no loss, and two ways in which it can still object."
---

# The last audit

Someone who wrote none of the store's code listed its promises, found the judge of each, added judges where there was none, and ran `make audit` whole, twice.
Every run is here, and none was repeated to get a pass. Nodes were processes in network namespaces, on 12 cores of a machine whose other 20 were busy.

## The promises and their judges

*Audit* is [`tests/audit`](../../tests/audit), by the names in its verdicts. *Streams* is its folder `streams`, whose objections begin with a promise's number. *Check* is [`moorings check`](../../testing/check/README.md), which the pass `log` runs.
*Recorder* is [a third load](promises-after-safe-mail.md), which is not in the repository. [The long list](promise-list.md) has the finer clauses. Bold marks what is new.

| promise | source | judge |
| --- | --- | --- |
| A put survives the loss of either keeper. | the brief, promise 1 | Audit: *saved values survive*, *repaired on time*, *lost is final*. Check 1. Recorder. |
| A fetch gives the exact bytes or an error. | the brief, promise 2 | Audit: *exact bytes*, *exact elements*, also of arrays that are kept after a drop. Check 2. Recorder. |
| Nothing is freed while it is held or in flight. | the brief, promise 3 | Audit: *nothing is freed early*, *only addressees load*. Check 3. Recorder. |
| 30 s of silence expels, and nothing revives. | the brief, promise 4 | Audit: *the silent are expelled*, *no revival*. Check 4. Recorder. |
| Memory comes back in 15 s. | the brief, promise 5 | Audit: *freed on time*, *memory comes back*, *disks are freed*. Check 5. Recorder. |
| An error or a long wait needs a cause. | promises | Audit: *errors have causes*, *waits have causes*, *calls end*, *detours are prompt*. Check. Recorder. |
| A call ends by its `timeout`. | reference | Only the recorder. |
| Messages come once and in order, and a flushed one arrives. | reference | Audit: *once and in order*, *messages arrive*, *chosen*. Check. Recorder. |
| A message is safe within 3 s, and before `flush`, `publish` or `dumps` returns. | reference | **Audit: *safe messages arrive*.** The older rule passed over long bodies and carried values, even if they had been flushed. |
| A failed put's handle raises its error in `fetch`, `put`, `dumps` and `publish`. | reference | Audit: *a failed put fails its handle*, **now for all four**. Check. |
| A name means its latest object, and a replaced worker is fenced. | promises | Audit: *lookups are fresh*, *a replaced worker can't publish*, *senders switch*. Check. Recorder. |
| `watch` and `workers` tell the truth. | reference | Audit: *news is true*, *news comes*, *workers are listed*. |
| A save is whole or absent, and of one moment. | checkpoints | Audit: *a finished save is kept*, *a save is of one moment*, *a load gives the bytes that were saved*. |
| An item is whole, and all readers see one order. | streams 1 | Streams 1. |
| A team's item has one step's tiles, from every rank. The others raise within three calls of a rank's death. | streams 1 | **Streams 1, in `teams.py`.** |
| A confirmed item stays until it is done. | streams 2 | Streams 2. **For a team, each step before a `flush` or `close` is read.** |
| Only a full stream drops, `missed` counts it, and a reader with no cursor gets the newest. | streams 2, guide | Streams 2 for `missed`. **`of_dropping` for the rest.** |
| A stream holds at most `keep` items. | streams 3 | Streams 3 for one that waits, **and for a team's two steps beyond that.** |
| A queue's item is lent to one reader at a time, and a state counts it once. | streams 4 | Streams 4. |
| Nobody waits for a dead writer. | streams 5 | Streams 5, and the stage waits until every reader has been told. |
| A repeat adds nothing twice, and `flush` confirms an append that went on. | streams 6 | Streams 6. **For a team, no step is missing or twice. `last_step` is right, and `resume` skips only what the stream has had.** |
| A stream's memory comes back. | streams 7 | Streams 7 by the count of values, **and as the system counts it.** |
| A save takes a stream at one index. | streams 8 | Streams 8, in `saves.py`, **now with a team's steps.** |

`make audit` had no streams at all. It now has these runs too, and starts each run as soon as there are cores for it.

| run | what it adds |
| --- | --- |
| `streams-voters`, `streams-saves` | A queue, a stream that drops and a team of four, under 14 faults with three voters, and under 10 with a save three times a second. |
| `streams-lossy`, `lossy` | 1% of all packets are lost throughout, by nftables. That excuses nothing. |
| `streams-large`, `giants` | Items with values of 256 MB, and values of 200 MB to 2 GB whose keepers are killed, paused and cut off. |
| `bad-links` | Proxies add 150 ms each way, flip bits and cap a host, while hosts and the leader die. |

`tests/judges/test_audit.py` and `test_audit_of_streams.py` doctor small records in 24 new ways, and the new rules notice each. They take under a second.
The two short runs of `make test` leave out *safe messages arrive*, since a busy machine may give a host no core for 3 s.

## The first run, on dfe92152

It had the old judge, and one change to the load, which is the first below. It took 44 minutes, and six of its 30 runs objected.
Three runs at once keep 11 of 12 cores busy, so nodes often waited for one. The tester also ran trials beside `frozen` and `pairs`, at a low priority that had no effect, since the kernel shares cores out by session.

| run | objection | cause | what was done |
| --- | --- | --- | --- |
| `both-away` | Two runs of a plan raised `Refused`. | The store's: an expelled rank blamed another. | [Bug 5911](../bugs/5911-an-expelled-rank-blames-another.md) is fixed. |
| `slow` | A `publish` took 6.4 s and a `dumps` 6.7 s, where 5 s are allowed. | Each had a value whose owner was behind a full link of 10 Mbit/s. Of 32 such calls the median took 1.9 s. | **Nothing, so `slow` can object again.** The manual says that such calls wait, and the promises now do too. But a better store could be quicker, so the judge got no excuse. |
| `workers` | A `put` raised `NotSaved`. | The judge's: the container had a failed put's handle, and that is the documented answer. | Change 3 |
| `spill-damage` | A `publish` raised `ValueLost`. | The judge's: both copies of a value inside it had been damaged, and fetches of it raised the same. | Change 4 |
| `frozen` | Two plans timed out, 19 and 22 s after the last fault. | The load's: teammates were still working through earlier teams. The last came 0.1 s before one timeout, and after the other. | Change 5 |
| `pairs` | Six errors, four waits of 5 to 7 s, and two messages of 3.2 and 3.4 s. | The errors were plans behind a backlog, which for two of them no fault explains. In the waits, some node spent 94 to 98% of its time waiting for a core, and the median put took 0.4 s, and not the usual 0.02 to 0.08. | Nothing. Starvation is the likely cause, but is not proved. |

### Changes to the load and the judge

No limit, timing or seed has changed. A second reader found the first four sound, and rewrote the fifth.

1. **The load makes a team only as it begins that team's first call.** A worker that was leaving [used to make one and leave it unused](promises-after-lending.md#the-objection), which is refused on every rank.
2. **A worker that is leaving keeps its last team until it closes.** It used to let go of the team seconds earlier, and the others rightly got `PeerGone` of a live worker. A trial of `lossy` showed this.
3. **A `put`, `dumps` or `publish` with a failed put's handle must raise that put's error,** which needs its own cause. The judge used to allow such a call to succeed, and objected if it raised.
4. **A `publish` may raise `ValueLost` exactly when a fetch of one of its values may.** The judge knew only of deaths there, and not of damage to every spilled copy. This allows an error that it used to refuse, but no store could give another answer.
5. **A plan may wait for a teammate whose lateness goes back, team by team, to a fault,** if that one was still in an earlier team 5 s before the call's end.
   The old rule followed only earlier teams that overlapped the call, and so missed a backlog that outlasted its fault. It also excused a wait after every rank had come, which this does not.
   The tester's first form of it asked for no fault at all. The second reader found that too loose, and wrote this one.

With these, the first run's `workers`, `spill-damage` and `frozen` hold. `both-away` and `slow` still object, and so does `pairs`, to its waits, its messages and two of its plans.

### Trials of the new runs

These ran beside the first run, at a low priority, on dfe92152. A first one of 22 s with three faults held.

| run | calls | faults | verdict |
| --- | --- | --- | --- |
| `streams-voters`, `streams-saves`, `streams-lossy`, `streams-large` | 14,654 appends and 12,531 writes of ranks returned | 37 | held |
| `giants` | 53,759, with seven values of 200 MB to 2 GB | 5 | held |
| `bad-links` | 7,891 puts, 10,552 fetches and 76,320 messages | 21 | held |
| `lossy`, first | 121,485 | 11 | **Seven objections.** Three led to change 2. Four were waits of 5 to 10 s, while some node waited for a core for 98% of the time. |
| `lossy`, after change 2, on free cores | 198,690 | 11 | held |

## The second run, on the final code

It ran on d8a024e0, with the new runs and the changed judge, and took 36 minutes. **It did not pass whole: 35 of its 37 runs held.** No value was lost, wrong, freed early or leaked.

| run | objection | cause | what was done |
| --- | --- | --- | --- |
| `spill-full` | Two runs of a plan raised `Refused`. | The tester's mistake in change 3, whose branch also caught a team's refusal that quotes a failed put. The rank that it named had raised `StoreFull`, which the old judge allowed. | The second reader mended that line, and the same record then held. |
| `voters-racks` | One held value was missing from a listing. | It was put 1.4 s after its rack had been cut off, and got its backup in that rack, since no other answered. Every listing inside the rack showed it, and it was fetched there 19 s later. The judge takes it that two keepers never share a rack. | **Nothing in the store or the judge, so it can object again.** The manual said that `--rack` keeps backups out of the owner's rack, and now has this limit. |

The second is a real weakness, though a small one. Had that rack lost its power while it was cut off, a confirmed value would have gone, along with every worker that could have held it.
The store could refuse such a put, but a cluster whose other racks had died would then take none. That choice was left for a time when it can be tested.

`slow` held this time, with no change that bears on it, so its objection in the first run stands. So `make audit` has two known ways to fail, and has still not been seen to pass in one go.

*Safe messages arrive* was applied to 142,855 messages whose sender's host was lost or silent within a minute. In `giants`, a value of 2 GB had both its first keepers cut off or killed, one after the other, and was then read whole.

The recorder ran on the same build, with five hosts, five voters and `--expel-after 8`. Its checker caught all 12 errors that were planted in the first record.

| seed | setting | faults | calls | objections |
| --- | --- | --- | --- | --- |
| 59111 | three faults at once | 43 | 180,657 | 0 |
| 59112 | two at once, 0.3% of packets lost, values up to 20 MB | 37 | 299,924 | 0 |

## Every run of `make audit`

The first had 5.7 million calls, and the second 7.2 million under 447 faults. For the runs of `moorings check`, the calls are its puts, fetches, messages, lookups and loads. The faults are the second run's.

| run | faults | calls in the first | objections | calls in the second | objections |
| --- | --- | --- | --- | --- | --- |
| `short` | 4 | 7,481 | 0 | 6,592 | 0 |
| `workers` | 14 | 249,215 | **1** | 327,122 | 0 |
| `apart` | 6 | 154,472 | 0 | 190,706 | 0 |
| `both-die` | 4 | 149,365 | 0 | 178,523 | 0 |
| `frozen` | 13 | 248,829 | **2** | 356,006 | 0 |
| `both-away` | 5 | 164,278 | **2** | 257,071 | 0 |
| `cuts` | 3 | 165,369 | 0 | 243,726 | 0 |
| `pairs` | 3 | 162,584 | **12** | 296,183 | 0 |
| `arbiters` | 6 | 249,843 | 0 | 394,789 | 0 |
| `three-copies` | 13 | 142,175 | 0 | 235,843 | 0 |
| `three-hosts` | 12 | 114,981 | 0 | 137,291 | 0 |
| `suspended` | 4 | 108,257 | 0 | 131,209 | 0 |
| `detours` | 5 | 243,878 | 0 | 289,772 | 0 |
| `spill-deaths` | 13 | 214,816 | 0 | 217,177 | 0 |
| `spill-full` | 3 | 210,627 | 0 | 215,359 | **2** |
| `spill-damage` | 12 | 297,699 | **1** | 280,136 | 0 |
| `slow` | 2 | 245,824 | **2** | 244,373 | 0 |
| `storm` | 44 | 288,653 | 0 | 300,269 | 0 |
| `deadly-storm` | 60 | 404,570 | 0 | 428,322 | 0 |
| `storm-of-three` | 53 | 366,514 | 0 | 369,131 | 0 |
| `giants` | 5 |  |  | 54,182 | 0 |
| `lossy` | 11 |  |  | 187,199 | 0 |
| `arbiter-restarts` | 14 | 208,468 | 0 | 203,563 | 0 |
| `voters-restarts` | 14 | 199,644 | 0 | 215,732 | 0 |
| `arbiter-racks` | 7 | 113,673 | 0 | 114,418 | 0 |
| `voters-racks` | 7 | 103,493 | 0 | 103,804 | **1** |
| `voters-lost` | 8 | 77,666 | 0 | 76,604 | 0 |
| `elections` | 12 | 126,694 | 0 | 130,994 | 0 |
| `leaders-killed` | 9 | 156,330 | 0 | 157,720 | 0 |
| `leaders-away` | 5 | 204,699 | 0 | 210,059 | 0 |
| `arbiter-away` | 5 | 148,174 | 0 | 142,232 | 0 |
| `fused` | 13 | 137,643 | 0 | 145,574 | 0 |
| `bad-links` | 21 |  |  | 110,913 | 0 |
| `streams-voters` | 14 |  |  | 108,382 | 0 |
| `streams-saves` | 10 |  |  | 51,850 | 0 |
| `streams-lossy` | 9 |  |  | 34,245 | 0 |
| `streams-large` | 4 |  |  | 3,620 | 0 |

## Under the full load

`make audit AUDIT=full` ran once, on 6fe9cd29 and 32 quiet cores, after the last change to the store. Both of its runs held.

| run | workers | handoffs a second | messages checked for order | seconds in which some node mostly waited for a core |
| --- | --- | --- | --- | --- |
| `full-hosts` | 1,024 | 181,785 | 47 million | 76 |
| `full-disks-log` | 1,024 | 202,577 | 52 million | 50 |

## Not tried

- Delay of single packets, and reordering. The kernel has no netem, so delay came only from TCP proxies, which the workers' datagrams pass.
- A fault that is aimed at the middle of a 2 GB transfer. Each run of `giants` has only one or two values of that size.
- That a stream which drops holds no more than `keep`, and that a stream's `Timeout` or `Expelled` has a cause. A team in asyncio, C or Fortran, or of over four ranks.
- A load while readers and writers are open, streams in a recovery, `salvage`, `--checkpoint`, and several jobs in one directory. These have tests, but no record under load.
- Separate machines, but for [one run of `moorings check`](two-questions-of-scale.md).
