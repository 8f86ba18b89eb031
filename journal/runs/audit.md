---
topic: Knowing that it works
summary: "Every promise, what checks it, what that found, a trial as a new user, and what is still unchecked."
---

# The audit

Nine auditors, one after the other, wrote none of Moorings. They worked from the requirements, the documents, the tests, `moorings check` and what it recorded,
and only the sixth read any of the code: one fix. The method was to list each promise, find what checks it, and probe the rest with real processes and,
unless we say otherwise, the real limits of 30 s and 15 s.

| run | commit | verdict |
| --- | --- | --- |
| [30 minutes near the full load](#the-30-minutes), on one machine | `8f04e34` | Clean, but **on the file registry, by our mistake**, so without long cuts or faults of the registry. With those, it was last run on `d6a9e72`. |
| [12 minutes of that on 60 separate machines](#sixty-machines), with a three-member etcd | `8f04e34` | Clean. |
| [Three series of faults at once](#three-series-of-faults-at-once), in a harsher mix that loses up to five hosts of nine in about a minute | `8f04e34` | **[Three runs of 16 were broken](#the-verdicts-that-stand), and those verdicts stand.** In two, a load waited. In one, a nested value was lost after three hosts were. Each fits a documented limit. |
| [One keeper after another is cut off](#one-keeper-after-another), in random stories | `8f04e34` | No ticket came back or was lost. A container's contents can be, as documented. |

Recovery has since been [redesigned](../decisions/in-sync-keepers.md), and [those 16 runs were repeated](harsher-mix.md). This page describes the design before that.

None of these saw a wrong byte. Every round of checking has found a bug that the one before had missed, and [some things remain unchecked](#what-remains-unchecked).

## Each promise, and what checks it

"The check" is [`moorings check`](../decisions/checking.md), with its episodes by name. "Probe" is one of the
tests that were then in `tests/test_audit*.py` (since renamed for their subjects), none of which is expected to fail. Other names are files in `tests/`.

| promise | checked by |
| --- | --- |
| **1. A saved value survives its owner or its backup** | The check: `restart` and `lose-in-turn`, just after a put. Probe: a keeper restarted as a 256 MB fetch begins. |
| Fetches and puts go round a lost host at once | The check's 10 s timeouts. Probe: a put goes round a silent backup, and then its owner dies. |
| A long put goes round a backup that is frozen or gets no bytes, and stays with a slow one | `test_long_puts` and the Rust tests. [Streams](#streams-and-large-values) check its result, and not its 0.4 s, 2.4 s or 5 MB/s. |
| Values get a new backup; a full store evicts nothing | Probes: four hosts down to one; 16 restarts in a row; a full store that loses two hosts in turn. `test_limits`. |
| A new backup that never answers is replaced | Probe: each host in turn is frozen as another is lost. [Three series, and random stories](#three-series-of-faults-at-once). |
| After `drain`, a host has no copy that matters | The check: `drain`. Probes: killed under load together with a second host; 16 drains in a row. |
| Backups go to another rack | Probe: a whole rack is lost. |
| A small cluster may grow and be drained | Probes: two hosts and one or two joiners, with nests in open tickets; a drain that lacks a host, or room. |
| Both copies lost is an error, and no hang | The check: `lose-two`. Probe: every way to fetch or load, with no timeout. |
| A value is back once either expelled host is, with its contents and open tickets | The check: `isolate-two`. Probes: owner or backup returns; a worker or only a pickle holds it, or its container. |
| A copy that has come back is fetched, although the other keeper is still silent | Probe: owner or backup returns. A container [may still wait](#the-verdicts-that-stand). |
| `ValueLost` means that no member has a copy | Probes: one keeper is back before the other is expelled; ended tickets after three losses. Three series, and random stories. |
| **2. The bytes that were written, or an error** | The check compares every word, also under `corrupt`. `test_values`. |
| Values of 2 GB too | [By hand](#probes-made-by-hand), and [in streams](#streams-and-large-values) under load and faults. `test_scale`. |
| C and Fortran too | Probe: both stream values and tickets on four hosts, while one is cut off three times and then killed. By hand: pauses. |
| Arrays are read-only, and not copied on their host; a carried handle brings its bytes | `test_values`, `test_scale`, `test_carried`. The check relays carried handles. |
| Arrays outlive a drop, an expulsion and their node | The check. Probes: the node ends while a neighbour is closed, forked, paused or expelled. |
| An expelled worker's writes reach no value | The check. Probes: an open draft, and workers frozen in a loop of puts. |
| Ids are never reused | The check. Probe: across a restored registry. |
| **3. Nothing is freed while it is held or in flight** | The check: relays, nests and tickets under `delay`, `partial` and `one-way`. `test_processes`: unread for 45 s. |
| Messages come once and in order; `flush` means arrived | The check numbers them all. Probe: flushed, and read after their sender's host is expelled. |
| Each kind of ticket, `cancel` and `ttl` | The check and `test_tickets`. Probes: after the maker's host has died; ended on the last host; after both keepers are replaced. |
| After any number of losses, an ended ticket stays ended, and an unspent one is back once the hosts are | The check, in every listing. Probes: three and four keepers in turn; a container's witness too. [Stories](#one-keeper-after-another). |
| A ticket that `moorings cancel` has ended stays ended; an entry never comes after its free | The protocol's tests. Stories of cancels during failovers. |
| A ticket waits only for the hosts that it depends on | The check. Probe: every other host silent in turn. |
| After a keeper has left, only earlier tickets need the registry, and only until the group is settled | [By hand](#one-keeper-after-another), with etcd frozen. |
| `moorings ls` shows the open ticket of a lost container | Probe: both its hosts are killed. |
| A load that timed out can be tried again | The check retries its loads. Probe: with either keeper silent. The client's tests: a load that goes through too late. |
| **4. Expelled after 30 s, for good** | The check: `pause-29`, `pause-33`, `busy`, `pause-host-*`, `isolate-long`. Probe: the first instant after 33 s, for carried, cached, own and remote handles. |
| A dead node's workers get `Expelled` | The check. Probe: calls that were already waiting. |
| A name has one live worker | `test_messages`. Probe: a rank that is restarted on other hosts. |
| Losing etcd loses nothing and expels nobody | The check: `registry-outage`, `registry-for-one`. Probes: the leader killed or frozen; all three dead for a minute; every node frozen. By hand: out of space. |
| An emptied or restored registry is refused | Probes: files and etcd, in three states each. |
| **5. Memory is back in 15 s, as the system counts it** | The check: listings and `/proc`, under load and idle. Probes: a dead node whose workers and their children live on. |
| A silent host delays only what it keeps or may hold | The check. Probes: a host that once saw a value's container. |
| An expelled worker that is still paused loses the room of its unfinished calls | `test_paused_workers`, also for a fetch that another thread overtook. Stories with threads, drafts and forks. The audit did not try the limit of 8,000 arrays. |
| Fetching and sending ahead change no answer, and a wrong guess is freed | The check, up to 1 MB, without counting them. Streams. Probe: unread bytes whose sender dies or whose receiver is expelled. Their limits, and a guess beside a live value: the Rust tests. |
| Room goes to the oldest put that fits; idle connections close | The client's and the transport's tests. The audit did not repeat these. |
| A wait with no timeout ends when [the reference](../../docs/reference/api.md) says, and answers Ctrl-C | The check leaves the timeout off some calls. `test_waits`, `test_limits`, `test_processes`. |
| A node stays under 2.25 times `--memory` | By hand only: 16 threads overfilled four small stores, and the most was 1.8 times. |
| etcd's history is compacted unless told not to; a node with other settings can't join | By hand. |
| Every error has a cause | The check. `test_limits` has each error's class. |
| The other calls, and `LocalCluster` | `test_exchange`, `test_values`, `test_messages`, `test_carried`, `test_launcher`. Probe: `put_async`'s future. |
| MPI, Dask, xarray and process pools | `test_mpi`, `test_dask`, `test_xarray`, `test_pools`. The audit did not repeat these. |
| The commands, and the documents' examples | `test_commands`, `test_watching`, `test_run`, `test_demo`, `test_docs`, `test_guides`. |
| Secrets, other users, etcd with TLS, garbage | `test_security` and [the attacks](garbage.md). The audit did not repeat these. |
| The figures | [The benchmark](../../docs/reference/performance.md) and, for 600 hosts, [the simulator](../decisions/simulation.md). The audit repeated neither. |

## Findings

[Bugs](bugs.md) has the causes, and the rest of those that the simulator, the model checks and reading found.

| found by | what a user would have seen | fix |
| --- | --- | --- |
| a probe | **Wrong bytes.** After a registry was restored and the nodes restarted, an old ticket fetched a new value. | `9c17467` |
| the check | **Lost data.** A load that timed out had spent its ticket, so the retry found the value freed. | `e98761b` |
| the check | **Lost data.** A container came back with its host, but the value inside had been freed. | `40f54db` |
| probes | **Lost data.** A value held only by a pickle did not come back with its host. Later, nor did such a container. | `21eb103`, `21082e8` |
| the simulator | **Lost data** after one loss: a returned container's contents were freed under a live handle (seed 34108). | `9ba4f4c` |
| the simulator | **Lost data** after two: four ways to lose an open ticket or its contents, and one more during a drain (seed 85231). | `84e4b83`, `30f5ce4` |
| the simulator | An ended ticket came back and held its value (seeds 8177, 145540 and 27840). | `21082e8`, `c1c179d`, `b34ffdb` |
| a probe | A ticket that had ended on a lone host gave `ValueLost`, not `HandleExpired`. | `fe862d5` |
| the first 30 minutes | Nested values were freed up to 8 s late, while a host that had no copy or handle was silent. | `21082e8` |
| probes | A dead node's 201 MB stayed, because one worker kept one array of 8 MB, or had forked. | `b1bd045`, `425113e`, `40b5c4b` |
| the check | A freed value was listed again, while a spent ticket was loaded or as its old owner returned. | `613616d`, `0033779` |
| the check | Errors with no cause, or the wrong one: `PeerGone` for a live worker; failed puts when one host alone had the registry, or two were cut off; `NotSaved` for the registry's fault. | `5da8105`, `f87102d`, `f9dd910`, `6ad4143` |
| [separate machines](separate-machines.md) | After one host was lost, `flush` failed for ever. | `b1bd045` |
| [random stories](#small-clusters-at-random), reading | **Lost data** after two losses, when a cluster of two grew: a nest in an open ticket was freed. | `597dfdb` |
| [random walks](../decisions/random-walks.md) | **Lost data** after a drain and losses: `status` called a value safe whose next owner lacked it. | `597dfdb` |
| random walks, reading | A ticket that had ended loaded all the same, and gave a value or contents that were gone. | `597dfdb`, `8dc4f3f`, `535651b`, `3b8653e` |
| random stories, reading | The wrong error: `ValueLost` for an ended ticket, and `HandleExpired` for a live reusable one. | `597dfdb`, `e787eaf`, `8dc4f3f` |
| the simulator | After four losses, a ticket with no value stayed for ever (seed 86255). | `8ad7c2a` |
| reading | **A node could hang for good** during a put of over 4 MiB. A garbage worker could make one panic, and fetching ahead could overfill a small store. | `219703b`, `d2c1f50` |
| reading | New puts starved a waiting one. A load that went through too late held values that nobody could free. | `c2c7fd2`, `77844fb` |
| the hour on 60 machines | A node's memory crept up, most likely with its pools of connections. | `5502ae8` |
| a probe | A put of 1 to 2 GB whose backup died waited 32 s for the expulsion, in 4 of 11 tries. | `3b8653e` |
| [separate machines](separate-machines.md#a-ticket-that-timed-out-held-its-value) | A `dumps` that timed out held its container until a silent third host answered. | `125cf00` |
| reading | Dropping an empty array could get a worker expelled. A wrong guess that was sent ahead could keep memory for good. | `52ed8a8`, `b112802`, `cd2211b` |
| CI | **Wrong bytes**, but only after damage in a source's own memory, which is outside the promise: a pull that resumed [believed the source that it had just refused](bugs.md#a-source-was-believed-the-second-time). | `cc93c54` |
| [three series](#three-series-of-faults-at-once) | A host that was already silent became a new backup. Loads waited for it, and values had one copy until it was expelled. | `7438eb4` |
| three series | `ValueLost`, for 0.6 s, of a value that a returned host had had for 19 s. | `6f8a8dc` |
| three series, a probe | With no timeout, `cancel` and an addressed `dumps` never gave up on a silent host, and a load could overrun. | `dc18a79` |
| three series | After three losses, an ended ticket said `ValueLost`, and not `HandleExpired`, although a keeper was back. | `4897b42` |
| reading that fix | **Lost data** after three losses: [a new backup that lacked the bytes returned first](../superseded/losing-both-keepers.md#keepers-that-never-heard-of-it). | `2a98439`, `afe53c6` |
| three series | After three losses, a spent ticket held its value again. | `f5f2dfb` |
| three series | **Lost data** after three hosts were cut off: the unspent ticket of a container raised `HandleExpired`, although a member had the bytes. | `46b13f8` |
| three series | A fetch waited for a silent owner's expulsion, although the other keeper was back with the value. | `99a24c7`, `8f04e34` |
| random stories | `moorings ls` omits the open ticket of a lost container, which still holds the contents. | it now lists it, as lost |
| the check | Nothing: the judge was wrong about 69 late frees and an early expiry on separate machines, about contents that waited for a backup which their put had gone round, about a load whose node died, about a slow listing, about new keepers that were cut off from each other, and about a carried value's ticket. | `1330123`, `b7bdb08`, `c622749`, `acd5be4`, `8cd81be`, [all reviewed](test-changes.md) |

## The runs

### The 30 minutes

On one machine with 32 cores, with 1,000 workers on 60 nodes:

```sh
moorings check --seed 1 --hosts 60 --workers 1000 --seconds 1800 --puts 460 --handoffs 50000 \
    --handles 3300000 --forwards 200000
```

| commit | messages | live handles | puts | forwards in the median second | verdict |
| --- | --- | --- | --- | --- | --- |
| `6ad4143`, without the last two options | 74.7 million | thousands | 853,135 | none | **promise 5 broken twice**, and three times by a later judge |
| `1ced004` | 380 million | 2.97 million | 1.68 million | 183,219 | clean |
| `30f5ce4` | 379 million | 2.96 million | 1.67 million | 182,426 | clean |
| `8ad7c2a` | | | | | stopped after 11 minutes and never judged, since two more fixes were coming |
| `3b8653e` | 378 million | 2.96 million | 1.67 million | 182,439 | clean |
| `125cf00`, for only 6 minutes | 77 million | 3.00 million | 353,256 | 184,569 | clean |
| `cd2211b`, with `--seed 2718` | 373 million | 2.96 million | 1.64 million | 183,092 | **[promise 5 broken once](../../bench/results/one-machine/cd2211b-check-verdict.txt)**; the same record is clean by the judge of `acd5be4` |
| `cc93c54`, for only 5 minutes, with `--seed 77413` | 63 million | 2.96 million | 294,957 | 182,961 | [clean](../../bench/results/one-machine/cc93c54-check-verdict.txt) |
| `d6a9e72`, with `--seed 50917` | 373 million | 2.98 million | 1.65 million | 183,500 | [clean](../../bench/results/one-machine/d6a9e72-check-verdict.txt) |
| `afe53c6`, for only 5 minutes, with `--seed 61043` | 59 million | 2.70 million | 284,147 | 171,560 | [clean](../../bench/results/one-machine/afe53c6-check-verdict.txt) |
| `3337214` | | | | | stopped after 3 minutes and never judged, since a fix was coming |
| `8f04e34`, with `--seed 53698`, on the file registry | 407 million | 3.03 million | 1.76 million | 186,208 | [clean](../../bench/results/one-machine/8f04e34-check-verdict.txt) |

The late values had waited for a silent [witness](../superseded/losing-both-keepers.md#the-second-design-a-witness-that-holds-nothing), which now holds
nothing. The runs before `cd2211b` had the same seed. The judge has [become stricter](test-changes.md#the-checks-judge-made-stricter-by-a-third-auditor) since the first, and
more lenient in [one case](test-changes.md#contents-that-waited-for-a-backup-which-their-put-had-gone-round) and then [another](test-changes.md#a-load-whose-node-died). Of the 200,000 forwards a second that were offered, the median second on `d6a9e72` had 92%.
With the relays and other messages it averaged 207,000. That run had 509 expulsions and 1,351 flipped bits, and shared its machine for a few minutes with small probes and another record's judge.

We had not installed etcd for the run on `8f04e34`, and overlooked the check's warning. So it lacked `isolate-long`, `isolate-two`, `registry-outage` and `registry-for-one`, and there was no time to repeat it.
An author then ran those four, and crashes, for 330 s on etcd with seed 61405, and that [was clean](../../bench/results/one-machine/8f04e34-etcd-check-verdict.txt), at 84% of the forwards offered.
The [60 machines](#sixty-machines) had long cuts and lost etcd on that commit. This run had 561 expulsions and 2,822 flipped bits, and shared its machine for a few minutes with two other records' judges.
By a separate script, every expulsion and every failed fetch, put or connect met a fault of its own worker or host, and nothing raised `ValueLost`.

### The one late free

On `cd2211b`, one value was still listed 0.5 s past its deadline. A worker began to load its reusable ticket, and its node was killed 62 ms later. The last holder that we knew of let go 13 s after that. The value was still listed 1.4 s before the dead host was expelled,
and gone from the next listing, 3.6 s after. A node lists a loader before it asks for the value, so that host may have held it, and promise 5 lets such a value wait.
The record does not name holders, so we staged the same thing on four nodes: `moorings why` named the dead loader, and the value went 31.0 s after the kill.

The judge knew this of a loader that is paused, but not of one whose node dies. [It was mended](test-changes.md#a-load-whose-node-died), and the run was not repeated.

### Are the explanations real?

A judge that excuses too much also says "held". So each record's errors were matched to its faults with a separate script.
On `d6a9e72`:

| errors | what the record shows |
| --- | --- |
| 509 workers got `Expelled` | 317 had lost their node. The rest had been paused or cut off for at least 29.4 s. |
| 1,051 fetches that gave up | In 947, the caller's host was cut off, paused or without the registry. The rest were of values put on two hosts that were cut off together. |
| 263 `ValueLost` | All were of those two hosts' values, from their expulsion until the first was back. |
| 588 `NotSaved`, and 461 puts that timed out | 390 were on a host being drained, and the rest on one that was cut off, paused or without the registry. No put on a healthy host failed. |
| 6,992 failed connects | Every one met a fault of its own host or the registry. |
| 3,818 `PeerGone` from `send` | Every receiver had left, been killed or lost its node, or had been paused or cut off for 29.4 s. |

The errors of tickets, `flush` and `greet`, and the sends that timed out, were left to the judge.
The 20 `ValueLost` on `1ced004`, the 307 on `30f5ce4` and the 15 on `3b8653e` were all of values on two hosts that were cut off together.

### Sixty machines

Sixty machines of two cores were offered the load of the 30 minutes for 720 s. Each run had other machines, and the median second had 90 or 91% of the forwards that were offered.

| commit | seed | puts | messages | expulsions | live handles | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `d6a9e72` | 60417 | 683,419 | 153 million | 191 | 2.93 million | [clean](../../bench/results/machines/d6a9e72-check-60-verdict.txt) |
| `afe53c6` | 60417 | 684,744 | 154 million | 191 | 2.94 million | [clean](../../bench/results/machines/afe53c6-check-60-verdict.txt) |
| `3337214` | 70749 | 685,183 | 154 million | 188 | 2.96 million | [clean](../../bench/results/machines/3337214-check-60-verdict.txt) |
| `8f04e34` | 70749 | 688,642 | 155 million | 188 | 2.97 million | [clean](../../bench/results/machines/8f04e34-check-60-verdict.txt) |

Besides the workers' own faults, they met [these](../../bench/results/machines/8f04e34-check-60-faults.toml):

| fault | how long |
| --- | --- |
| a machine joins under load | |
| one cut off from all, etcd too; then two that share values; then six | 12 s; 45 s; 44 s |
| one that nobody can hear; one that hears no other node; six that can't reach six others | 15 s; 40 s; 15 s |
| power lost, and back soon; and late, with four others cut off just before its expulsion | 6 s; 58 s |
| a machine frozen | 24 s; 40 s |
| etcd's leader killed; power lost on all three members | 11 s; 43 s |
| one drained, and stopped as another is killed | 8 s |

On `8f04e34` we matched the errors to the faults without the judge too. No put or connect failed on a healthy host. All 695 `ValueLost` came between the expulsion of the two or the six and their return.
They were of values put on those hosts, or of five that the drain had moved there. Healthy hosts had 106 fetches time out: 99 earlier in those two cuts, and 7 of values put on one of the four, while they were cut off just after another machine's death.

### Separate machines, and the simulator

The 8 machines had a three-member etcd, and [partitions, power cuts, frozen and destroyed machines and clock jumps](separate-machines.md#faults). Each was offered its share of the full load.

| run | commit | result |
| --- | --- | --- |
| 8 machines | `1ced004`, `30f5ce4` | Clean, each with over 93,000 puts, 18.8 million messages and 52 expulsions. |
| the same, with a join and three drains | `8ad7c2a` | Clean, with 101,926 puts, 20.0 million messages and 120 expulsions. But the two hosts that were cut off together shared no value. |
| the same, with two that do | `3b8653e` | **Promise 5 broken for five values**: [a ticket that timed out](separate-machines.md#a-ticket-that-timed-out-held-its-value) held them while a host that never had them was silent. The rest held, in 102,487 puts and 20.1 million messages. |
| the same | `125cf00` | Clean, with 102,273 puts, 20.1 million messages and 120 expulsions. Two tickets timed out in the same way, and their values were freed on time. |
| the same | `cd2211b` | Clean, with 102,201 puts, 20.0 million messages and 120 expulsions. Its 184 `ValueLost` were all of values put on the two hosts that were cut off together, from 30 s into that cut until it ended. |
| 10,000 seeds of 120,000 actions, with `--ambush` | `1ced004`, `30f5ce4`, `535651b`, `125cf00` | None failed. The last had 129.8 million sole handoffs and 126,641 faults. |
| 100,000 seeds with `--ambush --plots` | `1ced004`, `535651b` | **One failed each time**: [85231](bugs.md#seed-85231-contents-lost-when-a-cluster-of-two-is-lost-during-a-drain), then [86255](bugs.md#seed-86255-a-ticket-with-no-value-for-ever). |
| the same | `30f5ce4`, `8ad7c2a`, `125cf00` | None failed. |

### Streams and large values

These probes are not in the suite. In a **stream**, every worker puts from the same lines of code, and most handles are fetched at once, so nodes [send ahead](../superseded/sending-ahead.md).
The rest are dropped unread, relayed, read in part, or read late. Meanwhile nodes and workers are killed and frozen, and links are cut, delayed and garbled. Expulsion takes 6 or 10 s, and 2 or 3 s in the stories.
Every call is recorded and every word compared. Each error is matched to a fault, more coarsely than by the check's judge, and memory is judged only at the end.
But for one row, the table is for `cd2211b`. All of those but the last had run on `1cae838` or `b112802` before, with the same seeds and verdicts. [The summaries](../../bench/results/machines/cd2211b-probes.txt) have both.

| probe | size | result |
| --- | --- | --- |
| Streams of 256 KiB to 4 MiB, once in stores that fill | 66,174 puts, 94 GB, 88 faults | Clean. In full stores, puts on healthy hosts waited up to 3.2 s, and 4.6 s in the earlier run. |
| Streams with three threads each way, drafts and forked children | 7,983 puts, 57 faults | Clean. |
| Values of 8 MiB to 1,000 MiB beside streams | 273 GB, 80 faults | Clean. No put or fetch failed without a fault of its own worker or host. Of the others, the longest took 3.3 s, and 4.1 s in the earlier run. |
| Values of 1 to 2 GiB beside streams, [on `0e53777` and `b552ade`](../../bench/results/machines/afe53c6-probes.txt) | 160 such values, 159 faults | Clean. No put or fetch failed without a fault of its own worker or host. Of the others, the longest took 7.3 s, through a proxy. |
| Streams, with faults on three hosts of seven at once | 24,277 puts, 144 faults | Clean. Five fetches raised `ValueLost`, each after two losses close together. |
| A worker frozen at random in up to four kinds of call, expelled, and resumed in a full store | 36 stories | All raised `Expelled`, and no byte was wrong. While it was frozen, its host kept no more than its arrays could be. |
| `moorings cancel` while one or two hosts fail over | 32 stories, 670 cancels | None of the 476 that it confirmed came back, and every ticket that was left alone loaded. It could not confirm 194, of which 2 had to be repeated. |
| Streams on 8 separate machines, with the real 30 s | 22,079 puts, 8 faults | No wrong byte or unexplained error. It did flag values that stayed: all were under open tickets that the check had left, and went when those were cancelled. |

In an earlier story, `moorings cancel` said that no host had a ticket which was listed again afterwards. That fits [what is not promised](../../docs/internals/protocol.md#what-is-not-promised), and a second cancel ended it.

**Does anything get sent ahead in these?** A frozen node asks for nothing, so we froze nodes for 0.2 s and looked at their sockets. Over 60 kB arrived on an empty one
121 times in 117 pauses under streams, and 19 times in 118 under a small check.

### Three series of faults at once

The check gives hosts one episode at a time. Here its plan was changed to give each third of 9 hosts a series of its own, for 330 s, with 27 workers and the default load.
The episodes were `restart`, `isolate`, `isolate-long`, `one-way`, `partial` and `corrupt`. The **harsher mix** has only `restart`, `partial` and, half of the time, `isolate-long`.
The first red run's options had not been kept, so we found them again from its counts. They give the same faults, expulsions and workers, and its puts to within 0.2%.

| commit | seeds | verdict |
| --- | --- | --- |
| `b112802` | 51, 52 | **52 broken**: two loads timed out, while their values were short of a backup. |
| `cd2211b` | 51, 52 | Clean, by chance: nothing had been mended. |
| `0e53777` | 52, at two loads | **Both broken**, by `ValueLost`. The record now names the keepers of a value that is short of a copy, and showed [a new backup that had been silent for 7 s](../superseded/new-backups.md). The other run had [a value called lost that a member had](../superseded/losing-both-keepers.md#saying-that-a-value-is-lost). |
| `b552ade`, with the first of those mended | 61 to 64, 71 to 74 | **62 and 64 broken**, both by the second. |
| `a924085`, with both mended | 61 to 64, 81 to 84 | Clean. |
| the same, harsher | 91 to 94 | **91 to 93 broken.** Two loads with no timeout took 56 and 58 s, as two hosts were silent in turn. An ended ticket said `ValueLost`. And [the judge misdated a listing](test-changes.md#a-listing-that-took-a-second). |
| `d6a9e72`, where such loads give up | 51, 52 | Clean. |
| the same, harsher | 91 to 94 | **92 and 93 broken**: [ended tickets said `ValueLost`](../superseded/losing-both-keepers.md#keepers-that-never-heard-of-it) for up to 96 s after a keeper's return. |
| `afe53c6`, with that mended | 51, 52 | Clean. |
| the same, harsher | 91 to 98 | **91 and 93 broken**, as below. |
| `5160669`, which settles groups, harsher | 91 to 98 | **92 and 95 broken**, as below. |
| `46b13f8`, with 95's cause mended, harsher | 91 to 98, 101 to 108 | Clean. |
| `3337214`, harsher | 201 to 208 | **205 broken**, as below. |
| `8f04e34`, with that mended, harsher | 201 to 216 | **201, 202 and 206 broken**, and [not mended](#the-verdicts-that-stand). |

The harsher mix's options are `--hosts 9 --workers 27 --seconds 330 --faults restart,isolate-long,isolate-long,partial,crash,leave`. A seed fixes the faults and not the load, so a clean run does not show that its bug is gone: 93 also passed once with no fix.
The rows of `5160669` and `46b13f8` shared a busy machine of 32 cores, and [their verdicts](../../bench/results/one-machine/46b13f8-probes.txt) are kept. Those from `b552ade` to `afe53c6` ran on machines of 8 cores, beside other probes. Seed 52 was kept to six of them, as when it was red. [The verdicts](../../bench/results/machines/afe53c6-probes.txt) are kept.
The last two rows ran on etcd, two to a machine of 8 cores, and [so are theirs](../../bench/results/machines/8f04e34-probes.txt).

The first two fixes were also attacked with 904 random stories on 4 to 7 nodes, 192 of them on `afe53c6`. One or two hosts are frozen as another is lost, and most wake at about the moment when they would be passed over,
while puts go on and tickets end. Then a host is killed or drained, or two are expelled and return, or one returns before the other is expelled. Every value and live ticket that the promises cover had to be right, and the store had to empty.
None failed. An earlier version had forgotten to cancel the tickets of lost containers, and so found that `moorings ls` omits them. Before the second fix, six of the eight stories in which one keeper returns first, and stays, did.

#### Verdicts of broken

- **Seed 91: two loads of ended tickets timed out** while their values' two new keepers were cut off from each other. [A ticket may wait for that](../decisions/calls-beside-repairs.md#the-corners), and [the judge was mended](test-changes.md#two-new-keepers-that-were-cut-off-from-each-other).
- **Seed 93: a value that had been freed was listed again.** Its owner was cut off and expelled, and its ticket was then spent. The other keeper and a third host were killed just before the owner returned with that ticket.
  [Settling](../superseded/settling.md) mends that, and the judge [now sees it at once](test-changes.md#an-ended-ticket-that-holds-its-value-again).
- **Seed 92: a cancel timed out** while the backup of a copy that the judge did not know was cut off. [The judge was mended](test-changes.md#the-ticket-of-a-carried-value).
- **Seed 95: the first load of a pickled container raised `HandleExpired`.** Its two keepers and a third host were cut off within 20 s, and one keeper was back before the other was expelled. We infer that the third was its witness.
  That was a documented limit, but the error was false and a member had the bytes, so we did not excuse it. Such a ticket now comes back.
- **Seed 205: a fetch timed out.** The value's backup had been expelled, and had returned with it 7 s earlier. Its owner was cut off and still a member, and [only that owner was told](../superseded/losing-both-keepers.md#a-copy-that-came-back-to-a-silent-owner).
  Staged on six nodes, the fetch waited for the expulsion in 8 tries of 8, on `afe53c6` too. On `8f04e34` it waited in none of 8.

#### The verdicts that stand

These three are of `8f04e34`. Each fits [a limit](../../docs/reference/limits.md) that was already written, and for which the judge has no excuse. We changed neither the system nor the judge, and repeated no run.

- **Seed 201: the load of a cancelled ticket timed out.** Its value had been freed, and its owner had just been replaced. The new owner was cut off from one host that was no keeper, so the failover could not end. After that cut the load raised `HandleExpired`.
- **Seed 202: the load of a container's open ticket timed out.** Its new owner was cut off from one other host, which we take for its witness. The load went through 50 ms after that cut ended.
  Here and above, the judge looks for silence only from the caller and the first owner, and between the keepers.
- **Seed 206: a nested value was lost.** A healthy worker held a container, with a container inside, with the value inside that. Within 8 s, the host that owned all three was killed and both their backups were cut off.
  The value's backup returned 7 s before the inner container's. Both containers were then read, and the value raised `ValueLost`. That is [not promised](../../docs/internals/protocol.md#what-is-not-promised) if the inner container's witness was lost as well, which the record can't show.
  Staged in that order on seven nodes, the value was lost in 2 tries of 46, and in 1 of 14 on `afe53c6`. We asked `moorings why` in 32 of them: a fourth host held the value in all that kept it, and nobody did in the one that lost it.

Seed 205's fix also leaves a wait. A container that has come back is not fetched while the owner of its contents is silent too, as we saw in 2 tries of 2.

### One keeper after another

The check seldom hits three keepers of one group, so these stories aim at them. On 5 to 8 real nodes, the present keepers of one group are frozen and expelled, singly or together, and come back in any order, for 4 to 10 steps.
Between the steps tickets are made, loaded and cancelled. Some stories have nests, tickets for two values, drains or deaths. In three of four an operator expels, and otherwise expulsion takes 3 s.
From the third row on, four threads also end tickets *during* the faults, some tickets have a `ttl`, and etcd may be frozen just after a failover.

An ended ticket must never be listed again. If no host died, every other must load, and ended ones must raise `HandleExpired`. The store must empty.

| commit | backups | stories | result |
| --- | --- | --- | --- |
| `6c28f01` | on | 26 | **11 revived a ticket**, and in one an ended ticket said `ValueLost`. |
| `f5f2dfb`, which settles groups | on | 56 | Clean. Four more here and four above were void, since two runs shared a folder of logs. |
| `5160669` | on | 96 | Clean, but containers were excused. |
| the same | off | 40 | **In 10, ended tickets said `ValueLost`** after every host was back. |
| `7ff14d1`, with no excuse for a container's own ticket | on | 60 | **4 broken**: a container's ticket was lost, or gave the wrong error. |
| the same | off | 40 | **One said `ValueLost`** in that way. We did not find why, and nine replays on the next commit passed. |
| `46b13f8` | on | 120 | Clean. Of 61 with nests and no death, 4 lost some contents, which [is not promised](../../docs/internals/protocol.md#what-is-not-promised). |
| the same | off | 128 | Clean. |
| `4acb36b`, after more changes to the protocol | on, and off | 100, and 50 | Clean. |
| `8f04e34` | on | 96 | Clean. |

`tests/test_audit_successive.py` has short ones. Those of three and four keepers failed in 4 cases of 4 on `6c28f01`, and that of a witness in 3 runs of 4 on `7ff14d1`.

**What it costs.** While a value was lost, cancelling its old tickets took a view each: 13 ms at first, or 0.7 ms each from 32 threads. etcd keeps every view whole, so it grew to 580 MB of its 2 GB over 16,384 of them
from one thread. Other tickets waited at most 0.25 s. After an ordinary failover the slowest load took 15 ms. With etcd frozen at once, such loads timed out, and then worked. With it frozen 4 s later, they did not wait.
We tried that 30 times more, on `3337214` and `8f04e34`, and also made tickets after the failover. All of those that were made loaded with etcd still frozen. In four tries some could not be made, we presume because the new view had not reached every node.

#### Other things that no run had recorded

Each is the check with its plan or its load changed, for 300 or 330 s.

| what | commit | runs | verdict |
| --- | --- | --- | --- |
| Mostly open tickets, and three hosts are lost just before one or two others return | `6c28f01` | 1 | **Broken**: a ticket came back, and kept a nest for over three minutes. |
| the same, and with other seeds | `5160669`, `46b13f8` | 5 | Clean. |
| Mostly open tickets, and up to four hosts of nine cut off in turn | `6c28f01` | 1 | Clean, so it is a poor probe for that bug. |
| The registry is lost for up to 22 s, just after each failover | `5160669` | 2 | Clean. No wait needed an excuse for the registry, and the judge has none. |
| Messages with bodies of 30 to 600 kB, each verified, once with three series | `6c28f01`, `5160669` | 2 | Clean, with 11,352 such bodies. |
| Stores of 48 MB at three times the puts, with three series | `5160669` | 1 | Clean, with six `StoreFull`. |
| Drains among three series | `7ff14d1` | 2 | Clean. A first try stopped by the probe's own mistake. |

### Small clusters, at random

Real nodes on `a10a458` were driven through random stories: two or three hosts with nests in open tickets, then one or two joiners, a drain, and one or two hosts
paused until they were expelled, of which at most one was killed. Afterwards every unspent ticket had to load, every byte be right, and the store become empty.
With pauses alone, about 700 stories lost nothing. Once packets between two hosts were dropped as well, 2 stories of 160 [lost a nest](bugs.md#a-pair-that-grows).
On `597dfdb`, 880 such stories lost and leaked nothing, and one gave [the wrong error](bugs.md#an-ended-ticket-that-said-valuelost-for-ever), since mended.

### Probes made by hand

These are not in the suite. Every byte was compared, and memory was read from `/proc`.

| on `3b8653e` | result |
| --- | --- |
| A put of 2 GB, whose backup is killed or paused a third of the way in | Saved 2.4 to 2.5 s after the kill, and 4.9 to 6.0 s after the pause. It then survived its owner. |
| The same, to its owner; or to a fetch's own node | `Expelled`, and the other hosts freed what they had. |
| A fetch of 2 GB, whose owner or backup is killed or paused | Right, 1.1 to 1.4 s later. |
| Puts and fetches of 1 GB, with a keeper paused for only 5 s | Right. |
| The check on 6 nodes for 180 s, with 1% of packets dropped (`--seed 3`) | Clean, with 21 expulsions. |

The memory came back in time in all 14 cases with large values. One failed at first by the probe's own mistake: it killed the owner afterwards, and did not allow for that host's expulsion, as it did in the like cases.

| on `8ad7c2a` | result |
| --- | --- |
| A worker killed in the middle of a put or a fetch of 2 GB | All the memory was back within 15 s. |
| The same, paused until it was expelled | The other hosts' memory came back. **Its own host kept the room** until it resumed, and got `Expelled`. [Since fixed](../decisions/paused-workers.md). |
| A C and a Fortran worker, their node, or both, paused for 29 s and for 33 s | Right bytes after 29 s, and `Expelled` after 33 s. An array that was kept stayed right. 12 of 12. |
| etcd out of space for 45 s | Nothing was lost and nobody expelled. **Each node logged eight lines a second**, and one was seen to advise expelling three live hosts. |

## As a new user

On `a10a458`, an ordinary user with an empty home, no caches and Debian's Python followed the README on 8 cores. `make demo` took 68 s and
`pip install .` 80 s, and the first example and [Five minutes](../../docs/guide/start.md) ran as written. `make test` passed in 18 minutes and 7.2 GB,
leaving out two tests that need root. The machine already had Rust, and the system packages of `.ci/run`.
All but `make test` and that page was repeated on `015a1f0`, which builds jemalloc: `make demo` took 133 s on 8 busy cores, and both the first example and `pip install .` worked.

Then came about 80 mistakes, in Python and on the command line. No node, a wrong address, a name in use, a dropped handle, a fork, a full store
and a missing secret each said what to do. These did not, and `58106d6` mends them:

| the mistake | what happened | now |
| --- | --- | --- |
| a `random.py` of one's own in the current directory | `moorings demo` ran it. So would the other commands that are written in Python. | They ignore that directory's modules. |
| `--memory 16`, with no unit | A node started with 16 bytes. | Under 1 MiB is refused. |
| a `--log-directory` or `--picture` that can't be written | a traceback | one line |
| `moorings status` into a pipe that has closed | `Broken pipe`, and a failure | It ends quietly. |
| `--expel-after 30s` | `invalid float literal` | It asks for a number with no unit. |
| pickling a worker | `cannot pickle 'Worker' object` | It says to connect in the other process. |

All but `make test` was repeated in a new clone of `958c84f`. `f255fa1` and `f4cf756` mend two more messages, for a port that can't be had and for `connect("HOST:PORT")`.
One was left: `numpy.asarray(handle)`, with `fetch` forgotten, gives an array of one object. Refusing would also forbid arrays of handles.

## What remains unchecked

- **The 30 minutes with etcd** were not repeated after groups were [settled](../superseded/settling.md).
- **On separate machines:** a small MTU, lost packets, and values over 100 MB under faults. The run on 60 had no destroyed machine, clock jump or flipped bit.
- **Values over 1 GB under load and faults** were not repeated on the last commit. The suite and the check stop at 32 MB under load.
- **Three or more host faults that overlap.** Real nodes have had about nine hours of them, nearly all at a small load, and [many runs were not clean](#verdicts-of-broken). Nearly every
  campaign found a new way to fail among nests, open tickets and two or more losses, so there may well be more.
- **A ticket that saved a carried value again** holds an id that the record lacks, so the judge would not see it come back.
- **A lone host's container** of a value that was already lost, which is not promised for, was not staged.
- **A revival after the view has 16,384 records**, which is not promised against, was not staged.
- **C and Fortran** when both of a value's hosts are lost, and their open tickets under faults.
- **The judge is stricter than the documents** in [three places](#the-verdicts-that-stand), so a run with overlapping faults can be broken by a known limit.
- **The judge is lenient in known places.** Any silent host excuses the wait of a container's open ticket, and the late free of a value that was relayed, in the crowd, never listed, or on a host that had had a fault.
  [The promises](../../testing/check/README.md#what-the-check-cant-see) say what else it can't see.

These are known to fall short of a promise or a target, and are documented and not mended:

- A killed node's memory [stays](../decisions/paused-workers.md#the-corners) while a worker there is paused, or only forked children are left. So does the room of a fetch whose worker is paused, [if that has over 8,000 arrays](../decisions/paused-workers.md#what-stays).
- The [rare cases](../../docs/internals/protocol.md#what-is-not-promised) after both keepers are lost. Most need a third loss, but not all.
- A put of 1 GB or more that loses its backup [takes over 1 s](../decisions/long-puts.md), since it sends the whole value again.
- Where nodes share a machine, a freed value [can stay](../../docs/reference/limits.md#the-hosts-memory) while the kernel has a packet of it.
- A node's memory for each handle is within its target, and [flat over an hour only to within 1%](../../docs/reference/performance.md).
- Ids after a restored registry are unlikely to recur, and not certain not to.

Two events were never explained for certain. `test_every_promise_holds[two-at-once]` once saw a late free on `ec0b311`, before the witness was mended, and its
record was not kept. And one benchmark exchange [took 32 s](bugs.md#not-found-a-wait-of-32-s).
