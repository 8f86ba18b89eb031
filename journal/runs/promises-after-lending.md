---
topic: Knowing that it works
summary: "Twelve runs under faults, with long values, full stores and lost leaders: no breach, and one objection that was the load's."
---

# The promises, after lent pages and shedding

A model that wrote none of the code recorded what clients sent and got back under faults, and checked that against the promises. It saw no loss, wrong answer or leak.
*Held* means that it saw no breach, and not that it tried every clause. [The list](promise-list.md) has the brief's promises and the earlier ones of the documents.

## What is new in the promises

Since 310d3401 the reference has changed as below, and the brief's five promises have not. [The promises](../../docs/reference/promises.md) have not narrowed, but that a `load` now clears a stream's end and its deaths.

| | now promised | checked here |
| --- | --- | --- |
| Promise 1 | A `lookup` does not wait for its group's repair. | Its answers were. No repair was slow enough to show whether it waits. |
| Streams 5 | A `load` clears the end and the deaths. Readers and writers that were open are then `Refused`. | Not with any that were open |
| Streams 6 | An `append` that times out but goes on raises `Unconfirmed`. Any other `Timeout` has added nothing. | Yes |
| Streams 8 | `save` takes a stream, with its items, cursors and states, at one index of the log. It used to refuse. | Yes |
| Limits | A stream can keep 100,000 items. A worker under another memory limit is not charged for the store's pages, and `shmem_enabled` may be `always`. | No |
| Teams | A tile may have records. C and Fortran can write a team's steps. | No |

## The runs

Real nodes ran on one machine, three runs at a time, each on five cores. Every run is here, none was repeated, and no judge was changed.
d53cef72 has the fix of [bug 5811](../bugs/5811-shedding-fills-the-consumer.md). b0d0db8e adds that of [bug 5851](../bugs/5851-a-stripe-is-asked-for-before-it-is-on-offer.md).

*Namespaces* is [the earlier load](promises-after-safe-mail.md), without the steady consumers and streams of [the last check](promises-after-pushes.md). Unless the table says otherwise, it had six hosts of 400 MiB with a client each, `--expel-after 8`, and two rounds of 45 to 55 s.
The audit's runs take their seeds from their names, so those two were not new.

| seed or name | commit | recorder and setting | faults | calls | objections |
| --- | --- | --- | --- | --- | --- |
| 58711 | d53cef72 | Namespaces: 900 MiB, a fifth of values up to 24 MB | 32 of any kind, two at once | 61,888 | 0 |
| 58712 | d53cef72 | Namespaces: 40 MiB, clients on three hosts | 15, one at a time | 43,268 | 0 |
| 58715 | d53cef72 | Namespaces | 30 drains, stops, pauses and cuts, two at once | 204,562 | 0 |
| 58716 | b0d0db8e | Namespaces: 150 MiB, values up to 20 MB, 0.2% of packets lost | 40 of any kind, three at once | 37,686 | 0 |
| 58717 | b0d0db8e | Namespaces | 21, one at a time, so that waits are judged | 231,908 | 0 |
| 58720 | b0d0db8e | Namespaces: twelve hosts of 40 MiB, clients on three | 16, mostly deaths, drains and stops | 68,569 | 0 |
| 58714 | d53cef72 | `moorings check`: five voters, `--fill`, 71 broadcasts | 10, with three leaders killed and one cut off | 12,050 puts, 16,512 fetches, 127,539 messages | 0 |
| 58719 | b0d0db8e | The same, with 157 broadcasts | 9, with a leader killed and 455 bits flipped | 11,896 puts, 18,097 fetches, 145,875 messages | 0 |
| `workers` | d53cef72 | The audit | 14: workers end or freeze, restarts, a drain | 289,412 | **3** |
| `arbiters` | b0d0db8e | The audit | 5 episodes with no leader or no log | 365,258 | 0 |
| 58713 | d53cef72 | `audit.streams --saves`, three voters | 7 | 26,672 | 0 |
| 58718 | b0d0db8e | The same, with values up to 8 MB | 6 | 12,038 | 0 |

The namespaces' checker caught all of 12 errors that were planted in the record of 58711.

**The runs reached the changes.** These counts are from the namespaces alone.

- 1,287 puts were over 4 MiB, and 1,343 reads of those were compared, 363 of them of parts. In 2 s of 58711 the nodes called `sendfile` 499 times, so pages were lent.
- 432 calls raised `StoreFull`. Shedding has no counter, so it was inferred from the views: a group left its first owner altogether, during no fault and not within 3 s after one.
  That happened only twice in 58712, so 58720 was given more empty hosts. There it happened 67 times.
- 1,953 lookups were answered during a fault. Of 154 faults, 35 were aimed at the leader, and 23 were drains or stops.

## The objection

In `workers`, three ranks of one team got `Refused` from `plan`: "rank 0 has made more teams of these workers than it has used". The judge allows a `plan` no such error.

**It is the load's doing, and the store gave the documented answer.** Rank 0's process had been sent SIGTERM 0.75 s before that turn, and it recorded no `plan` for it.
In `tests/audit/fields.py`, `take_turn` wakes early when its worker's life is over, and still makes the `Team`. `carry_through` then makes no call in it.
[The guide](../../docs/guide/global-arrays.md#naming-a-team) says that a team which a rank leaves unused raises `Refused` on every rank. The record has no event for the making of a team, so that step rests on the code and the error's words.

The load and the judge were left as they are, since a change needs a second reader. So an audit in which a worker leaves can object in this way again, though not the short runs of `make test`, which have no teams.
The remedy is for `take_turn` to make no team once its life is over. The others would then get `PeerGone`, which the judge checks.

## Verdicts

The counts are from the namespaces, but for streams. `moorings check` and the audit found the same promises to hold.

| promise | verdict | evidence |
| --- | --- | --- |
| 1: a put survives a keeper | held | 46,144 puts, and no `ValueLost`. All of 203 statuses counted nothing as lost. |
| 2: exact bytes | held | 62,967 reads were compared, 14,336 of them of parts. |
| 3: nothing is freed early | held | 3,512 held values were stored, and 6,133 loads of tickets held. |
| 4: expulsion | held | 1,350 uses of old handles raised `Expelled`, and each of 108 expulsions had a cause. The real 30 s ran in the audit and in `moorings check`. |
| 5: memory comes back | held | All was freed within 15 s in 12 audits, and the system had it back in all 6 runs. |
| Waits end, and errors have causes | held, with the objection above | 331,385 timeouts were kept, and 3,950 errors had causes. None of 18,139 calls waited 6 s for another host's fault. |
| Messages come once and in order | held | 234,211 had no repeat or gap, and all 151,217 flushed ones arrived. |
| A name means the latest object | held | 5,507 checks of linearizability, and 523 of fencing. |
| Backups and hosts come back | held | 12 audits, and 40 restarts. |
| A finished save loads | held | 128 loads. |
| Streams 1 to 8, with single writers | held | 4,804 appends returned and 5 were `Unconfirmed`. There were 10,228 reads, 25 `PeerGone`, and 89 saves under load. |

## Not checked

- That a lent page never shows another value on the wire. Clients see only what passes the sums, and [another check](checking-lent-pages.md) has more. Nor lending between real hosts.
- How full the cluster is at a `StoreFull`. Under 200 MiB a host, the namespaces' checker excuses any `StoreFull`, `NotSaved`, `Unavailable` or `Timeout`, and waits of up to 25 s.
- That a message is safe before a `flush`. The last check's rules for that were not in this checker.
- Teams' writers, recovery, spilling, racks, three copies, `--encrypt-values`, C, Fortran and the full size.
