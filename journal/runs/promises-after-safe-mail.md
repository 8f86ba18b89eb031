---
topic: Knowing that it works
summary: "Six runs under faults with no breach, what they left out, and a verdict on the judge of random histories of saves."
---

# The promises, after safe mail and moving backups

A model that wrote none of the code checked commit 5d6128a1, in ten minutes on six cores of a shared machine. It saw no loss and no wrong answer.
That is a small check beside [the earlier one](promise-verdicts.md), whose numbers for promises it uses. *Held* means that it saw no breach, and not that it tried every clause.

## The record

Real nodes ran in network namespaces, with two clients a host and `--expel-after 8`. Each run had two rounds of 50 s. After each round it healed all, fetched all that was held, and dropped it.
Every run that was begun is here, and none was repeated.

| seed | hosts and stores | faults | at once | calls | objections |
| --- | --- | --- | --- | --- | --- |
| 53511 | 5 of 400 MiB | 41 of any kind | 3 | 204,663 | 0 |
| 53512 | 5 of 400 MiB | 26: deaths, often while another host was cut off | 1 | 254,576 | 0 |
| 53513 | 5 of 400 MiB | 38: cuts, splits, pauses and deaths | 2 | 206,806 | 0 |
| 53514 | 5 of 32 MiB | 33 of any kind | 2 | 115,603 | 0 |
| 53515 | 5 of 32 MiB | 22: deaths, drains, pauses and cuts | 1 | 151,670 | 0 |
| 53516 | 6 of 32 MiB, with values of up to 10 MB | 45 of any kind | 3 | 50,453 | 0 |

The earlier checker excused any unflushed message whose sender had gone. This one has three more rules, S1 to S3, for [safe messages](../../docs/reference/api.md#when-a-message-is-safe),
and takes an unknown count of lost values as an objection. A new fault cuts one host off for about 4 s and then kills another, so that third hosts must deliver.
The checker caught all of 13 planted errors, and S1 to S3 each objected when the receipts of gone senders' messages were removed.

| promise | verdict | evidence |
| --- | --- | --- |
| R1, R11: a put survives a keeper | held | 69,816 puts, and no `ValueLost`. All of 202 statuses counted nothing as lost. |
| R2: exact bytes | held | 92,104 reads were compared, of which 5,824 were teams' runs. |
| R3, R31: nothing is freed early | held | 5,452 held values were stored, and 9,467 loads of tickets held. |
| R4, R51: expulsion | held | 3,824 uses of old handles raised `Expelled`, and each of 223 expulsions had a cause. |
| R5, R57: memory comes back | held | All was freed within 15 s in 12 audits, and the system had it back in all 6 runs. |
| R9, R10, R20: waits end, and errors have causes | held | 504,587 timeouts were kept, and 9,572 errors were of kinds that a fault can cause. Small stores excuse any such error, and a wait of up to 25 s after the last fault. |
| R24 to R26: once, in order, and flushed | held | 353,072 messages had no repeat or gap, and all 163,730 flushed ones arrived. |
| S1: a message to a host that answers is safe at once | held | All of 100,023 arrived, and 26,389 of their senders went later. The rule allows 0.5 s. |
| S2: one to a silent host is safe within 3 s | held | All of 21,313 that were sent near another host's fault arrived. For 5,835 the receiver's host had the fault, and the sender went later. |
| S3: `publish` and `dumps` wait until earlier messages are safe | held | All of 181,647 arrived, and 52,738 of their senders went later. |
| R36 to R41: names | held | 8,352 checks of linearizability, and 588 publishes by workers whose names changed hands. |
| R47: backups are made again, and move | held | In seeds 53514 and 53515, 112 of 477 held values whose keepers had no fault changed hosts. With 400 MiB, none of 1,843 did. |
| R52, R76: hosts come back | held | 63 restarts had ready lines, and none warned of a frozen node. |
| R68: a finished save loads | held | 116 loads. |

The counts for S1 to S3 include messages that had arrived long before their senders went. How many a third host delivered was not counted.

`make audit AUDIT=short` held too, in one run. It had no sent futures, so it did not reach its judge's new rule for those.
Its scene `voters-lost` needs 188 s of load, and was stopped after about 135 s for want of time, with no verdict.

## Not checked

- The record has no `recover`, doubt, freezing, salvage or arbiter. So it tried nothing that [the page on recovery](../../docs/operations/recovery.md) promises, except that `expel --dead` of a dead host loses nothing.
- That `close` and an exit wait for safety, the bound of 4 MiB, and clusters with no third host.
- Whether any repair went beyond `--memory`, and its limit.
- Named teams, and teams that are left unused. The checker excuses any `Refused` in a team's call. The texts of all 109 name a full store or a drained host.
- Spilling, streams, C, Fortran, the default 30 s, and the full size.

## The judge of random histories of saves

The commit "Doubt no save that an ancestor has loaded" only tightens `saves/test_random_histories.py`: the new grounds for a refusal imply the earlier ones, one assertion is added, and no random draw changes.

Against 8aeee3aa, it keeps every assertion about what is lost, removed or brought back, and adds some. It is weaker in one way, which is the change in behaviour itself: a load of a directory may be refused.
The old file fails 2 of its 6 seeds on today's code, both by that refusal, and the new one passes those 6. Where a load is refused, the old assertions run on a copy with the doubts erased,
and the refusal must have grounds, publish nothing, and list paths that load.

One excuse is wide: any save of version 1 is a ground for doubt. So the cases that begin with version 1 would not notice a needless refusal. The old file had no such cases.

## Again, after the last fixes

A model that wrote none of the code repeated the record on commit 88f1d938, with the same load and checker, two rounds of 60 s, and four cores for each run.
It saw no wrong answer and no loss that a promise forbids. **Three calls waited too long,** and three messages were lost in a way that the manual allows. Every run is here, and none was repeated.

| seed | hosts and stores | faults | at once | calls | objections |
| --- | --- | --- | --- | --- | --- |
| 64101 | 5 of 400 MiB | 58 of any kind | 3 | 238,224 | 0 |
| 64102 | 5 of 32 MiB | 34 of any kind | 2 | 46,392 | 3, about one `put` and one `load` |
| 64103 | 5 of 32 MiB, spilling | 28 of any kind | 2 | 253,767 | 1, about S3 |
| 64104 | 5 of 400 MiB | 34: deaths, often while another host was cut off | 1 | 338,673 | 0 |
| 64105 | 6 of 400 MiB, 3 racks, 3 copies | 44 of any kind | 3 | 302,553 | 2, about S3 |
| 64106 | 6 of 32 MiB, 3 racks | 14: deaths, drains, pauses and cuts | 1 | 137,212 | 0 |
| 64107 | 6 of 32 MiB | 51 of any kind | 3 | 73,125 | 0 |
| 64108 | 5 of 400 MiB | 43: deaths, drains, pauses and cuts | 2 | 257,011 | 1, about a `save` |

There was no `ValueLost` among 113,456 puts, and all 148,255 compared reads were exact. None of 600,807 messages was repeated or came after a gap, and all 318,027 flushed ones arrived.
S1 held for 183,633 messages and S2 for 45,906. All was freed within 15 s in each of 15 audits. The checker caught all of 13 errors that were planted in the record of 64107.

| objection | whose | what was found |
| --- | --- | --- |
| A `put` of 5.8 MB raised `StoreFull` after 38 s, with no fault under way. | the system's, and new | The manual says 20 s, and perhaps 2 s more. The host's other puts ended 18 s in, and this one exactly 20 s after them, so its wait seems to have begun again. The cause was not found. `call_again` in the daemon does give a put a new 20 s. |
| A `load` into full stores had not ended after 83 s. | the system's: [bug 4001](../bugs/4001-a-load-waits-for-room-on-each-host.md) | The nodes' logs show the hosts waiting in turn, 20 s apart, for room for the same 7.7 MiB. The run gave up there, so its second round has no audit. |
| A `save` succeeded after 17 s, of which 8 s came after the last fault. | the system's, but within the manual's limit for another host | It began while one node was stopping and another was paused. Probably `Crew::hire` waited its whole 15 s for the greeting of a host that had gone. That was read in the code, and not reproduced. |
| Three of 332,360 messages never arrived, though a later `dumps` had returned. | the checker's | Each sender's host was cut off from all others (in 64103, for TCP only) until it was expelled. S3 lacks the manual's "unless no host can take them". The checker was left as it is. |

Six runs of the audit held, once each: `voters-lost`, `arbiters`, `both-die`, `voters-racks`, `fused` and `short`. The first two run `recover`.
`arbiters` and `both-die` were short of cores for 101 s and 34 s, by their own reports.

Not checked: the audit's other runs, frozen nodes and salvage, that `close` and an exit wait for safety, the bound of 4 MiB, the limit on repairs beyond `--memory`, damaged spills, streams, C, Fortran and the full size.
