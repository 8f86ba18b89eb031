---
topic: The replicated log
summary: "The checks of the promises under the registry."
---

# The checks of every promise before the log

These were made on the design with a registry, up to `358d5260`. [The list](promise-list.md) has today's promises, under the same numbers, and their latest verdicts.
The verdicts of that time are in that page's history.

## Where a document weakens the brief

Each row is a case in which the documents at f7ed91f excuse what the brief does not. The brief's wording stands, so each is a broken promise if it can be made to happen.

| | promise | what the document excuses | source |
| --- | --- | --- | --- |
| W1 | P1, P8 | With no room for a repair, as on two hosts, a ticket call drops an expelled keeper. Its bytes then count for nothing, and the other's death alone loses the value. | promises 1, protocol |
| W2 | P1, P3, P8 | A carried handle (a fetched value of up to 16 KiB) has no backup. The keepers free the value while it is held, and it shares the fate of the one host that has its bytes. | promises, limits, brief |
| W3 | P3, P6 | A message that was not flushed can be lost with its sender's host, and its values are then freed. | promises 3, api |
| W4 | P3, P6 | A body of over 32 KiB that has not yet arrived has no backup, and can be lost with its sender's host. | limits |
| W5 | P1, P8 | `moorings run` on one host, and `--copies 1`, confirm puts with no backup. A cluster that is down to one host confirms open tickets with one copy. | cluster, limits |
| W6 | P1, P8 | The cluster of `moorings run` ends with the one host that it runs on, since that has the registry. | cluster |
| W7 | P8 | No repair starts while the registry is out, most hosts are silent or no host has room. A keeper that was replaced, or a half-filled newcomer, rescues nothing. A host's fetched copy of a lost value serves no other. | promises 1, protocol, limits |
| W8 | P8 | Damage to a spilled copy is found only when it is read, so until then one death can lose the value. | limits |
| W9 | P7, P8 | A node that starts on an old registry believes it. The cluster can then have two histories, and free saved values. An emptied or old registry needs an operator. | security, cluster |
| W10 | P7, P8 | Whoever can write to the registry can have a host expelled, undo a publish or lose saved values. | security |
| W11 | P6 | After a restore, a name whose keepers are absent is unknown, and one that was being unpublished may come back. | limits |
| W12 | P2 | Damage in a host's own memory is not detected. In C and Fortran, an array that is used after `moorings_unpin` may hold another value. | promises 2, limits |
| W13 | P3 | A plain pickle is good for one load, so a second copy of the same message in flight holds nothing. | promises 3, mpi |
| W14 | P4 | Between 29 s and 33 s of silence a worker may or may not be expelled. | promises 4 |
| W15 | P4 | Nobody is expelled while most hosts are silent or can't renew. In a cluster of two, a host that reaches only the registry is never expelled. A worker that is deadlocked is not silent. | promises 4, limits |
| W16 | P5 | A killed node's memory stays while a worker on its host is paused, or only forked children are left. | promises 5, limits |
| W17 | P5 | A worker with over 8,000 arrays or unfinished fetches can keep the room of a fetch while it is paused, even once it is expelled. | promises 5, limits |
| W18 | P5 | The tickets that a plain `pickle.dumps` made before it failed hold for good. So do those that a failed `pickle.loads` had not reached. | promises 5, api |
| W19 | P5 | If a node dies inside `dumps` or `loads`, or a maker ends just as `dumps` is answered, a ticket or a part of one can hold for good, though no worker has it. | promises 5, protocol |
| W20 | P5 | An open ticket that nobody loads holds for good, as when a pool is broken or a Dask client is killed. | promises 3, process-pools, dask |
| W21 | P5 | While any host is silent, the clean-up after another host's expulsion or a change of owner waits, and so does the freeing of a replaced published object. | promises 5, brief |
| W22 | P5 | 16 MB stays on each host. A paused, expelled worker keeps its arrays and drafts. Where nodes share a machine, a freed value of up to 4 MiB can stay while the kernel has a packet of it. | promises 5, limits |
| W23 | P12 | On overloaded machines, and with values nearly as large as a spilling store, calls raise `Timeout` or `StoreFull` with no fault. Small puts can starve a large one. | README, limits |

## How it was checked

The recorder and its judge are not `moorings check`, and are not in this repository. They use only the Python package and the `moorings` command.
Each node, worker and member of etcd is a process, and each host a network namespace. Workers write down every call before and after it, and the judge reads only that record.

The first check, on `aa8cfab` to `a36f743`, had 33 runs on 2 to 5 hosts, each on two cores of its own, with 4,479 s of load: 1.5 million calls, 261,000 puts, and 465 faults with 94 deaths of nodes.
The highest load was under 500 calls a second, far below Tidewater's. One run had the default 30 s, and the others an `--expel-after` of 8 or 10 s, for more faults a minute.
In one run a worker was once scheduled half a second late, and that run found nothing. Three earlier trials, on `6e119f5`, found only unflushed messages.

| runs | what happened in them |
| --- | --- |
| 14 | Overlapping faults: kills, power cuts, pauses, cuts of many shapes, damaged packets and faults of etcd. Some had racks, a host with no workers, full or spilling stores, bad disks, long messages, rollbacks or operators' commands. |
| 5 | etcd goes back to old disks or is emptied, and one or two nodes restart on it. |
| 4 | One keeper is expelled and the other dies, on two hosts and on three full ones. |
| 4 | A second keeper dies soon after the first, or with it. |
| 3 | Deaths in an idle cluster, after a drain, and beside paused workers and forked children. |
| 3 | No faults, or only pickles that fail. |

In all of them workers also fork, meet Ctrl-C and fight for one name. On f7ed91f, Ctrl-C alone broke P5 and P41 within half a minute.
To show that the judge can fail, a clean record is spoilt in 25 ways, and each was named.

It can't see everything. While two hosts are troubled, it excuses any wait or passing error, though the values must still be read afterwards.
Memory as the kernel counts it is judged at the end, and for dead nodes. No value was over 12 MB.

## What broke

This is the first check. The early free of bug 35, and bug 137, have been fixed since.

| bug | promises | what was seen |
| --- | --- | --- |
| [35](../bugs/035-failed-load-spends-ticket.md) | P3, P8, P21, P50, P53 | A `loads` raises `Expelled`, yet its open ticket is spent and the value freed. Once when a node was killed, and 18 times at once when a cut of 30 s healed just as the host was expelled. |
| [20](../bugs/020-node-starts-on-an-old-registry.md) | P7, P75 | Spot: a node that restarts on an old registry while the others are paused raises `NotFound` for a confirmed checkpoint. Since `a36f743`, only if it has lost its own file too. |
| [137](../bugs/137-sender-that-cannot-learn-of-a-take-over.md) | P63 | 81 messages, in nine runs, went to a name's replaced holder while the sender's host or the registry was troubled. |
| [140](../bugs/140-names-on-an-old-registry.md) | P43, P63 | New, and fixed since. On an emptied registry a live worker's name raised `PeerGone`, 44 times in three runs, and could be given to a second worker. Three runs after the fix had no such error. |
| [96](../bugs/096-node-dies-in-ticket-call.md) | P5, P55 | Eight tickets that nobody had outlived their makers' nodes. At least three were addressed ones. |
| [97](../bugs/097-failed-pickle-leaks.md) | P5 | A plain `pickle.dumps` that fails keeps its values, in the one run that tried it. |
| [109](../bugs/109-pause-of-over-30-seconds.md) | P4, P60 | Spot: of six hosts that were paused with their workers for 30.3 s, five kept their handles. None did after 33.5 s. |

One alarm was the judge's own. After two hosts had died at once, it reported a lost value whose keepers lived. The handle had been carried and then saved again by an open ticket,
and the listings show that copy on just those two hosts. The judge looks up only the first keepers, and has been left so.

### Unflushed messages

553 messages for which no `flush` had returned were lost when their senders' hosts died or were expelled. None left a gap. The judge counts them against P3 and P40 (W3 and W4).
The project's ruling is that only `flush` confirms a message, as [the reference](../../docs/reference/api.md#messages) says.

## The repeat

The check was repeated on `b15ffd1`, after the fixes of bugs [35](../bugs/035-failed-load-spends-ticket.md) and [137](../bugs/137-sender-that-cannot-learn-of-a-take-over.md), by someone who wrote none of the code. The judge was the same, but bug 137 was no longer allowed. No run was repeated or cut short.

There were 23 runs, each on two cores of its own, with 4,406 s of load: 1.6 million calls, 271,000 puts, and 441 faults with 90 deaths of nodes. They were of the kinds above, but for the run of pickles that fail, so bug 97 was not tried.
In two runs a worker was once scheduled late. All 26 spot checks of the usual set held, and the judge named each of the 25 spoilt records.

**No fetch gave wrong bytes, no saved value was lost, and none was freed early but with an unflushed message.**

| bug | promises | what was seen |
| --- | --- | --- |
| [35](../bugs/035-failed-load-spends-ticket.md), the early free | P3, P8, P21, P50, P53 | Not seen. A load raised `Expelled` for 1,178 open tickets and pickles, and 1,095 of them were loaded later. No ticket in force raised `HandleExpired`. The script that first showed it passes. |
| [137](../bugs/137-sender-that-cannot-learn-of-a-take-over.md) | P63 | Not seen. None of 48,926 messages to a contested name went to a replaced holder, allowing 1.5 s. |
| [140](../bugs/140-names-on-an-old-registry.md) | P43, P63 | Not seen, and its script passes. The loss of just the moment of a claim was not tried. |
| [96](../bugs/096-node-dies-in-ticket-call.md) | P5, P55 | 22 values, in seven runs, were kept by tickets that nobody had. For 20, the maker's node died during `dumps`. The other two are below. |
| [20](../bugs/020-node-starts-on-an-old-registry.md) | P7, P75 | Spot: still `NotFound`, if the node has lost its own file too. With the file it held. |
| [109](../bugs/109-pause-of-over-30-seconds.md) | P4, P60 | Spot: of six hosts that were paused with their workers for 30.3 s, three kept their handles. |
| [unflushed](#unflushed-messages) | P3, P40 | 570 messages ended with their senders' hosts, 456 of them in one partition of 31 s. None left a gap. |

The judge reported two values as a new break of P5, and has been left so. One open ticket held both, from the call to the last listing 71 s later. Its maker's host was cut off 4 ms before `dumps` began,
the call raised for Ctrl-C after 13 ms, and the node was killed 34 ms after that. So the node that had to withdraw the ticket died just after the call, which is bug 96.

Two costs of the fixes were not seen. No load that had returned left its ticket open, though an expected failure shows that one can. And the waits of calls by name, which narrow P78, are among those that this judge excuses.

Far more promises are called broken than after the first check. That is not because more broke: each known issue is now counted against every promise that it contradicts, whether or not the load meets it.

## The last check

It was made on `a9ce0f56`, after the last fixes, by someone who wrote none of the code. It had the recorders and judges of [the check on `185ccbe0`](#the-check-on-185ccbe0), other seeds, and new spot checks for the four promises that that had left out.
Its verdicts counted the README's known issues as they stood on that commit.

| what | how much |
| --- | --- |
| load and storms | 14 runs on 2 to 6 hosts, with 1 to 3 copies and an `--expel-after` of 4 or 8 s, each on two cores: 388,743 calls, 60,888 puts, 77,381 fetches compared, 78,397 messages, and 412 faults with 117 deaths of nodes. Four runs had small or spilling stores. |
| of those, storms | 8 runs of short faults that overlap, with 5 old or emptied registries, 282 operators' commands, 242 forks, and 20,483 calls that a signal's handler ended. |
| spot | 43 cases, and 9 more for P116, P119, P127 and P128. All held. |
| spoilt records | The judge of the load named each of 19, and that of the storms each of 20. |

Every node, worker and member of etcd was a process. No run was repeated. **No fetch gave wrong bytes, no saved value was lost within the promises, and none was freed early but with an unflushed message.**

| alarm | promises | cause |
| --- | --- | --- |
| 56 messages, in 9 runs, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). There was no other alarm. |

The known cases were not run, and the runs did not aim at what the last fixes changed: firewalls, the races of a restore, Dask and a notebook's classes. Nor were there separate machines, a load near Tidewater's, load with the default 30 s, or `make audit`.
Churn, fights, floods, sudden deaths, bystanders and runs of suspensions were not repeated, nor was load with damaged files or with plain pickles that fail. Where a verdict names those, it rests on earlier checks.
The spot checks were also narrower than some verdicts say. They had no Fortran or notebook, no replayed or reordered traffic, no second user, no token for the page, no compaction, no shortage of memory, and no process that wakes beside its successor.
The judge of the storms excuses no loss, since each death waits until `status` calls everything whole. But it asks no cause of `Timeout` or `Unavailable`, and lets an interrupted `publish` take effect, so it can't see bug [1400](../bugs/1400-a-refused-change-was-made.md). The judge of the load has the blind spots [of the first](#how-it-was-checked).

### The check on `185ccbe0`

Another tester made it before the last fixes, and wrote the storms and their judge. It had 52 runs of load and storms, on 2 to 9 hosts, with 1, 2, 3 and 5 copies: 1,457,739 calls, 228,230 puts, 281,222 fetches compared, 289,798 messages, and 2,211 faults with 574 deaths of nodes.
All 43 spot checks held, after one that had raised in its own code was mended. The two judges named each of 19 and 20 spoilt records.
Then 57 promises held, 60 were broken, of which 7 were seen to break, 15 were narrowed and 4 were not checked. That leaves out other testers' finds on that commit, which [the list of bugs](bug-list.md) has from 1420 on.
No fetch gave wrong bytes, no saved value was lost within the promises, and none was freed early but with an unflushed message.

| alarm | promises | cause |
| --- | --- | --- |
| 127 messages ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| 8 values were kept by the ticket of a `dumps` that did not return. In the 7 that were traced, its process and node both died. | P5, P11, P55 | Bug [96](../bugs/096-node-dies-in-ticket-call.md). |
| 2 more were kept where only the worker was killed, within 5 ms of starting `dumps`. | P5, P11, P55 | That fits W19. The record can't tell it from a call that had returned. |
| Outside the load, a `publish` that raised `Refused` or was interrupted had changed the name. | P74, P125 | Bug [1400](../bugs/1400-a-refused-change-was-made.md), which was new. Its `Refused` has been fixed. |
| 4 `publish` calls passed a timeout of 3 s with no fault, in one run. | none counted | Probably too few cores: a worker was 0.6 s late, and etcd logged slow requests. The same seed then held. |

The project's own `make audit AUDIT=full` also held on `185ccbe0`, in both its runs, with 1,024 workers and about 3 million handles. It took 11 minutes on 32 cores.

### The check on `e3761ff`

It was made by someone who wrote none of the code, with the recorder and judge of [the check on `76aa8d6`](#the-check-on-76aa8d6), and other seeds.
Then 61 promises held, 60 were broken, of which 8 were seen to break, and 15 were narrowed. That counts the README's known issues as they stood on `eded834`.

| what | how much |
| --- | --- |
| load | 9 runs on 4 or 5 hosts, each on two cores. One had the default 30 s, and the rest an `--expel-after` of 8 to 12 s. They took 1,063 s: 381,024 calls, 57,624 puts, 85,325 fetches compared, 95,592 messages, and 140 faults with 19 deaths of nodes. In 12 of those faults etcd lost data. |
| churn | 16 clusters, which all held. |
| fights | 3 clusters in which workers fight for names, and publish, under 39 faults. All held. |
| floods | 5 clusters with small stores: 22,163 messages, chosen by sender and tag, under 49 faults, with 11 hosts drained and killed. None came twice or out of order, and none that was flushed was lost. |
| sudden deaths | 4 clusters with 29 deaths, most in the instant after a confirmation, and 34 other faults. All 424 values that had to survive were read. |
| bystanders | 6 clusters with the default times, and 8,182 puts, beside faults that the sound hosts must go round. None of their calls failed or was late. |
| suspensions | 2 with the default times, in which each process stops and goes on at its own moment. Both held. |
| spot | 62 held. Among them are two random programs against an exact model, and the first cases of bugs 700 to 702, 1000 and 1001. One more failed, and so did a check of P37. |

In churn, fights, floods, sudden deaths and bystanders, each node is a process, and the workers are threads of one more.
No run was repeated, and no worker of the load was scheduled late. **No fetch gave wrong bytes, no saved value was lost unless `--copies` hosts died before its repair, and none was freed early but with an unflushed message.**

| alarm | promises | cause |
| --- | --- | --- |
| 40 messages of the load, in 4 runs, and 42 of the floods, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| 3 values were kept by tickets of `dumps` calls whose process and node both died. | P5, P11, P55 | Bug [96](../bugs/096-node-dies-in-ticket-call.md). |
| A node with a store of 32 MiB took 3.1 to 3.3 times that, in 3 runs of 3. These ran on `771165b`, a few commits earlier. | P37 | Bug [1350](../bugs/1350-a-tiny-store-passes-its-bound.md), which was new. |
| The first script of bug [1000](../bugs/1000-a-publish-confirmed-one-copy.md) still ends in `ValueLost` in its case with no room. | none counted | Its `publish` now times out. A listing showed the old checkpoint's body on just the two hosts that die, and the third has no room to repair that group (W7). |

Of these two checks, only that on `76aa8d6` had load on two hosts, with full stores, with no room for a repair, with keepers that die in turn, with damaged files, beside a dead node's memory, or with plain pickles that fail.
Neither had separate machines, a load near Tidewater's or a real shortage of memory, and neither aimed at the known races of a restore. No restore of the load was refused for a newcomer.
The promises about Dask, MPI, pools, C and security have only their spot checks. The judge has the blind spots [of the first](#how-it-was-checked), and its own test was not run again.

### The check on `76aa8d6`

Another tester made it, and added P120 to P136 and the five runs with one aim. Then 63 promises held, 59 were broken, of which 12 were seen to break, and 14 were narrowed. Other testers' finds on that commit named 5 of those that had held.
There were 27 runs of load, with 966,904 calls, and 376 faults with 68 deaths of nodes. There were also 45 clusters of churn, 32 of fights, 41 of floods, 25 of sudden deaths with 197 deaths, 18 of bystanders, 16 suspensions and 59 spot checks. The judge named each of 19 spoilt records.
No fetch gave wrong bytes, and no value was lost unless `--copies` hosts died before its repair.

| alarm | promises | cause |
| --- | --- | --- |
| 115 messages of the load, and 235 of the floods, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| 1 value was kept by a `dumps` that did not return, and 2 by a ticket whose loader's host was cut off and killed just after the load. | P5, P11, P50, P52, P55 | Bug [96](../bugs/096-node-dies-in-ticket-call.md). |
| 68 values were kept, in the run that makes plain pickles fail. | P5 | Bug [97](../bugs/097-failed-pickle-leaks.md). For 4 the record can't tell that from bug 96. |
| A checkpoint was confirmed between two deaths, and lost to the second. | P8, P50, P72, P120 | Bug [1000](../bugs/1000-a-publish-confirmed-one-copy.md), which was new. |
| Puts failed on a host whose detours worked. | P12, P48 | Bug [1001](../bugs/1001-detours-shut-a-sound-host-off.md), which was new, and has been fixed. |
| Five holders lost a name to take-overs that all raised. | none counted | Bug [921](../bugs/921-a-reader-costs-a-holder-its-name.md), or the loss of a quorum. The record can't tell which. |
| In one flood, values stayed until the receivers closed. | none counted | Probably the harness, which had not cancelled the tickets in lost messages. That record was not kept. With that mended, 17 clusters held. |

16 earlier suspensions are not counted, since the harness took a poll's rightful `Timeout` for a failure.

### The check on `5d80e5a`

It was made by someone who wrote none of the code, with the recorder and judge of [the check on `fe3c4e0`](#the-check-on-fe3c4e0), and other seeds.
Then 52 promises of 119 held, 54 were broken, of which 5 were seen to break, and 13 were narrowed. That counts the README's known issues on that commit, and [the bugs found since](#found-since), which it has even if a later commit mends them.

| what | how much |
| --- | --- |
| load | 13 runs on 2 to 5 hosts, each on one or two cores, with an `--expel-after` of 8 to 12 s. They took 1,302 s: 397,115 calls, 61,879 puts, 87,108 fetches compared, 98,098 messages, and 142 faults with 31 deaths of nodes. |
| churn | 27 clusters of 3 to 9 hosts, which all held: 4,905 views, 32,189 fetches compared, 227 pauses, 44 cuts, 149 expulsions and 40,368 races for a ticket. |
| spot | 40 cases, two random programs against an exact model of what is stored, and the first cases of bugs 700 to 702. All held. |

No run was repeated, and no worker was scheduled late, though other scripts at times shared the cores. **No fetch gave wrong bytes, no saved value was lost unless all its keepers died at once, and none was freed early but with an unflushed message.**

| alarm | promises | cause |
| --- | --- | --- |
| 19 messages, in 4 runs, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| 2 values were kept by the tickets of a `dumps` whose process and node both died. | P5, P11, P55 | Bug [96](../bugs/096-node-dies-in-ticket-call.md). |
| 18 values were kept, in the run that makes plain pickles fail. | P5 | Bug [97](../bugs/097-failed-pickle-leaks.md). For one of them the record can't tell that from bug 96. |

That is all that this check saw break. The known cases were not run, but for bug 893: their verdicts rest on the README, or on the reports of those who found them.
Nor were the judge's own test, separate machines, or a load near Tidewater's. There was no time for load with the default 30 s, with random faults beside full stores, or with keepers that die in turn.
The load met no crafted attack, slow disk, shortage of memory, signal that raises or fight for a name, and it does not aim at the races of a restore. It has the blind spots [of the first](#how-it-was-checked).

### Found since

Other testers showed these on real processes. [The list of bugs](bug-list.md) and [the README](../../README.md#known-issues) say what has been mended.

| bug | what happens on `5d80e5a` |
| --- | --- |
| 893 | A script's class method uses the sender's globals, if a lambda is in the message. |
| 914 | A lossy backup that gets a value now and then is not replaced, so a second death loses values. |
| 920 | A suspended job loses hosts, if one host had just lacked the registry. |
| 921 | Beside a busy reader, a take-over that times out costs the holder its name. |
| 922 | A worker that is paused before its first heartbeat is spared by a stop of its node. |
| 940 | Withheld copies on a full disk keep out their own replacements. |
| 941 | What a node sets aside for waiting messages has no bound. It reached 5.7 times `--memory`. |
| 950 | A backup that was made in lost views frees a checkpoint that was confirmed since. |
| 951 | A node that is given a lost node's id loses its first messages. |
| 952, 954 | A sweep or a restore skips the views of live hosts, which stall for good, with their checkpoints. |
| 953 | A host that was left out of a restore comes back, and confirmed checkpoints are removed. |
| 960 | A handle in a Dask task's exception can replace that by another. |
| 961 | A passing fault fails a peer-to-peer rechunk for good. |
| 962 | With Dask's shards in memory, a node's restart voids the handles in a rechunk. |
| 963 | A `find_class` with the same decorator as its base's still has bug 317. |

### The check on `fe3c4e0`

Another tester made 26 runs of load, with 947,726 calls, and 330 faults with 65 deaths of nodes. There were also 95 clusters of churn and 40 spot checks, and the judge named each of 19 spoilt records.
Then 54 promises held, 52 were broken, of which 12 were seen to break, and 13 were narrowed. Other testers' finds on that commit named 16 of those that had held.
No fetch gave wrong bytes, and no saved value was lost unless all its keepers died at once. It saw unflushed messages, bugs [96](../bugs/096-node-dies-in-ticket-call.md) and [97](../bugs/097-failed-pickle-leaks.md) and probably 620, and found bugs [800](../bugs/800-a-nodes-pause-spares-its-worker.md), [701](../bugs/701-a-closed-worker-drops-withdrawals.md) and [702](../bugs/702-an-exit-reopens-loads.md).

### The check on `b3f7996`

It was made on `b3f7996` by someone who wrote none of the code, with the recorder, judge and seeds of [a check on `5aaf425`](#the-check-on-5aaf425).
Then 54 promises held, 52 were broken, of which 4 were seen to break, and 13 were narrowed. That counts the known issues as the README had them on `ccfad3c`, and [the bugs found after it](#found-after-b3f7996), which `b3f7996` has even if a later commit mends them.
The next commits changed take-overs, restores, `why`, the `.members` file, Dask and NumPy's use of a handle. Their costs narrowed P63 further, since a take-over that loses its quorum leaves the name with nobody.

| what | how much |
| --- | --- |
| load | 10 runs on 4 or 5 hosts, each on two cores. One had the default 30 s, and the rest an `--expel-after` of 8 or 10 s. They took 1,154 s: 375,000 calls, 57,000 puts, 83,000 fetches compared, 94,000 messages, and 144 faults with 29 deaths of nodes. |
| churn | 28 clusters of 3 to 9 hosts: 6,402 views, 41,000 fetches compared, 198 pauses, 65 cuts, 143 expulsions, 37 kills and 106 drained hosts. 26 held, and two left a ticket. |
| spot | 40 cases, which all held, and the first cases of bugs 400 to 403, of which the last three held. |

No run was repeated or cut short, and no worker was scheduled late. **No fetch gave wrong bytes, no saved value was lost, and none was freed early but with an unflushed message.**
The judge named 17 of 19 spoilt copies of one record. It missed the two for P4, there and in six other records, since it holds an expulsion to its time only while no other fault is near. It named both in the clean record of an extra run with no faults, which was stopped before its end and is not counted above.

| alarm | promises | cause |
| --- | --- | --- |
| 41 messages, in two runs, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| Two clusters of churn each left one open ticket that nobody had. Its maker's node had been killed, and its process lived on. | P5, P55 | Probably bug 620, which was new, and has been fixed since. |
| The script of bug [400](../bugs/400-why-calls-a-held-value-freed.md) failed. | none | Its own mistake. `why` named the holder, but it looks for the handle's id in the `id` of `ls`, where the fix gives `first_id`. A copy that looks there passed. |

**Bug 620** is a hole in the fix of bug [96](../bugs/096-node-dies-in-ticket-call.md). A node is killed while `dumps` waits for an owner that is briefly paused, and the process withdraws the ticket through another of its workers.
The owner reads that withdrawal before the dead node's request, and so keeps the ticket until `moorings cancel`. A script showed it in three runs of three, and in none of five trials in which the withdrawal came second.
Both records of churn fit that, one with a paused host and one with a slow link, but they don't prove it.

The known cases were not run here: their verdicts rest on the README and its tests, or on the scripts of those who found them. Nor were `make audit`, separate machines, or a load near Tidewater's.
There was no time for four kinds of run: two hosts, two deaths at once, a repair with no room, and a dead node's memory beside paused workers.
The load met no crafted attack, slow disk, shortage of memory or signal that raises, and no store was filled on purpose. It hardly takes names over, and it has the blind spots [of the first](#how-it-was-checked).

### Found after `b3f7996`

Testers who attacked the newest fixes showed these on real processes, and bugs [518](../bugs/518-a-restore-passes-over-a-changed-name.md) and [519](../bugs/519-a-sweep-closes-the-wrong-discard.md) are as recent. This check met none of them. [The README](../../README.md#known-issues) says what is still open.

| bug | in the fix of | what happens on `b3f7996` |
| --- | --- | --- |
| 544 | [400](../bugs/400-why-calls-a-held-value-freed.md) | `why` calls a value freed, if it was saved again and its keepers are silent. |
| 550 | [445](../bugs/445-a-late-claim.md) | Two take-overs are called off. The holder is refused, and never told. |
| 551, 555 | [140](../bugs/140-names-on-an-old-registry.md) | A replaced worker publishes after a rollback, if the host that was told of the take-over has restarted, or new hosts made its quorum. |
| 552 | [140](../bugs/140-names-on-an-old-registry.md) | A take-over that loses its quorum has the name for 10 s, and then raises. Meanwhile the holder is refused, and messages to the name are lost. |
| 553 | [335](../bugs/335-restore-without-a-successor-that-left.md) | A restore that mends the view too leaves a damaged name out, until a second restore. |
| 554 | [443](../bugs/443-a-respelled-registry.md) | A node founds a second cluster on an emptied registry whose old path no longer resolves. |
| [556](../bugs/556-a-restore-misses-a-late-answer.md) | | A restore misses a view whose answer is on its way, and the stall goes on until a second restore. |
| 560 | [421](../bugs/421-list-of-scalar-handles.md) | Pandas takes every handle for a scalar. |
| 562 | [425](../bugs/425-dask-shuffle-leaves-tickets.md) | A node's restart frees the values in a Dask shuffle. |
| 564 | [323](../bugs/323-dask-worker-dies-in-run.md) | A Dask worker with a contact address keeps what it returns from `run`. |
| 565 | [430](../bugs/430-dask-void-result-hangs-its-dependents.md) | A passing error turns a Dask result into a lasting `LostHandle`. |
| [600](../bugs/600-a-rollback-during-a-restore.md), [601](../bugs/601-a-name-comes-back-from-an-earlier-run.md) | [513](../bugs/513-a-failed-unpublish-strikes-later.md), [512](../bugs/512-late-news-displaces-an-edition.md) | A name that was unpublished is back after a restore, and raises `ValueLost`. |
| 602 | [517](../bugs/517-a-backup-of-an-undone-commit.md) | A restore frees a confirmed edition for one that was undone, whose keepers have died. |
| 603, 604 | [511](../bugs/511-an-older-edition-for-a-lost-one.md) | A restore gives an older edition in place of a lost one. |
| 605 | [242](../bugs/242-restore-frees-a-republished-checkpoint.md) | Hosts that restart in turn, while the names are unsettled, forget an `unpublish`. |
| 606 | [513](../bugs/513-a-failed-unpublish-strikes-later.md) | A host that joins makes the open part of that bug last longer. |
| 630 | [481](../bugs/481-puts-starve-a-message.md) | Beside a message that waits for room, a fetch can wait 5 s again and again, or time out. |

### The check on `5aaf425`

Another tester made 28 runs of load, with 946,000 calls, and 337 faults with 64 deaths of nodes. There were also 173 clusters of churn and 40 spot checks, and the judge named each of 19 spoilt records.
Then 54 promises held, 52 were broken, of which 14 were seen to break, and 13 were narrowed. No fetch gave wrong bytes, and the load lost no saved value unless two hosts died at once.
It saw unflushed messages and bug [96](../bugs/096-node-dies-in-ticket-call.md), and found bugs [400](../bugs/400-why-calls-a-held-value-freed.md), [401](../bugs/401-valuelost-is-taken-back-after-an-expulsion.md), [402](../bugs/402-publish-confirms-a-value-lost-on-disk.md) and [403](../bugs/403-a-slow-keeper-as-its-own-newcomer.md).

### The check on `39e0266`

It had 17 runs of load, with 667,000 calls, and 176 faults with 39 deaths of nodes, beside 14 clusters of churn and 31 spot checks.
Then 56 promises held, 47 were broken, of which 8 were seen to break, 13 were narrowed and 3 were not checked. No fetch gave wrong bytes, and no saved value was lost unless all its keepers died at once.
It saw unflushed messages and bugs [54](../bugs/054-a-lost-checkpoint-was-not-counted.md), [96](../bugs/096-node-dies-in-ticket-call.md) and [228](../bugs/228-second-pickling-leaks.md), and found bug [365](../bugs/365-a-new-hosts-worker-is-called-gone.md), once under load. The judge raised [its old false alarm](#what-broke) for two values.

### An earlier check of the same kind

On `a967e54`, another tester made 37 runs of load on 2 to 9 hosts, about 175 of churn, and 31 spot checks. The last 16 of those runs had 607,000 calls, and 170 faults with 39 deaths of nodes.
Then 47 promises held, 69 were broken or narrowed, of which 22 were seen to break, and 3 were not checked. No fetch gave wrong bytes. It found four bugs:

| bug | what was seen | now |
| --- | --- | --- |
| [200](../bugs/200-late-retirement.md) | Confirmed values were wiped after a drain was undone, with no death. | fixed |
| [201](../bugs/201-replaced-worker-is-never-told.md) | A replaced worker kept its name, and could overwrite a checkpoint. | fixed |
| [202](../bugs/202-signal-in-the-wrapper-of-dumps.md) | A signal in `dumps` left a ticket for good. | fixed |
| [203](../bugs/203-half-arrived-message.md) | A message that had half arrived stopped every fetch on a nearly full host. | partly open |

Its churn also once found an open ticket that nobody had, with no death. About 1,000 aimed tries did not bring that back, nor did the check of `39e0266`, and it is unexplained.

## Changes to the judge

- One spot check of P17 and P24 pauses three hosts of four for 45 s, and demanded that a fetch work the moment that they resume. Since bug 108 they have been expelled by then, and P24 allows `Unavailable` until one is back. It now has 10 s for that.
- A load that raised no longer explains `HandleExpired`, whichever worker made it, and even if it raised `Expelled`. That is how the rest of bug 35 was seen.
- A host that reaches only the registry must now be expelled, and `workers()` must list the workers of a silent host or raise.
- Ctrl-C is a new fault. An interrupted call is judged like a cancelled one, except that an interrupted `send` may arrive, since P89 speaks only of asyncio. None did.
- On `39e0266`, the spot check of P95 raised in its own code, as it read `/proc` for a node that had just ended, which is what it was waiting for. It now takes that for an end. It was run once more, and held.
- Since `5aaf425` the judge checks P19 and P31, holds stranded hosts and the smaller side of a split to a time, and a churn that leaves a ticket is broken. It was also loosened twice, after false alarms, and the tester of `b3f7996` read both changes.
  - A worker that connects to a cut-off node, after an operator has expelled that node, may be expelled. That is right, though it also excuses one that connects within a second after the cut ends.
  - After two deaths at once, a value that had been carried may be lost, since it may have been saved again in any group. **That is too wide**: it also excuses a handle that is still carried, against P38, or a copy whose keepers live.
    It should look up the new copy's keepers. Neither change mattered on `b3f7996`: all ten records got the same verdicts without them.
- Since `fe3c4e0` it does: after two deaths at once, a loss is excused only if some copy of that very value had no other keeper, and a fetch through a carried handle never is. A ticket that is left by a process which had a worker again is no longer filed under bug 96.
- On `e3761ff` the judge is stricter: a death before a value's `publish` or open ticket no longer helps to excuse its loss, which is how it had missed bug 1000. The runs of sudden deaths now fail on that too. No spoilt record has tested this rule.
  The load's operator would also name dead newcomers in `--without` when a restore asks for them, but none did.
- On `185ccbe0`, after its first 14 runs, the judge of the storms came to file the addressed ticket of a killed `dumps` as a known case, as it did an open one. It also became stricter: a process that has a worker again must leave no ticket. The last check changed neither judge.
