# The audit

Two auditors, one after the other, wrote none of Moorings and read none of its code for this: only the requirements,
the user's documents, `moorings check`, and what it recorded. The method was to list each promise, find what checks
it, and probe the rest with real processes and the real limits of 30 s and 15 s.

**On `1ced004`, 30 minutes near the full load were clean, and so were 8 separate machines.** The simulator then
found one more loss of data, which `30f5ce4` mends for the case that it found. [Some things remain unchecked](#what-remains-unchecked).

## Each promise, and what checks it

"The check" is [`moorings check`](checking.md), with its episodes by name. "Probe" is one of the
78 tests in `tests/test_audit*.py`, none of which is expected to fail. Other names are files in `tests/`.

| promise | checked by |
| --- | --- |
| **1. A saved value survives its owner or its backup** | The check: `restart` and `lose-in-turn`, just after a put. Probe: a keeper restarted as a 256 MB fetch begins. |
| Fetches and puts go round a lost host at once | The check's 10 s timeouts. Probe: a put goes round a silent backup, and then its owner dies. |
| Values get a new backup; a full store evicts nothing | Probes: four hosts down to one; 16 restarts in a row; a full store that loses two hosts in turn. `test_limits`. |
| After `drain`, a host has no copy that matters | The check: `drain`. Probes: killed under load together with a second host; 16 drains in a row. |
| Backups go to another rack | Probe: a whole rack is lost. |
| A small cluster may grow and be drained | Probes: two hosts and one or two joiners, with nests in open tickets; a drain that lacks a host, or room. |
| Both copies lost is an error, and no hang | The check: `lose-two`. Probe: every way to fetch or load, with no timeout. |
| A value is back once either expelled host is, with its contents and open tickets | The check: `isolate-two`. Probes: owner or backup returns; a worker or only a pickle holds it, or its container. |
| **2. The bytes that were written, or an error** | The check compares every word, also under `corrupt`. `test_values`. |
| Arrays outlive a drop, an expulsion and their node | The check. Probes: the node ends while a neighbour is closed, forked, paused or expelled. |
| An expelled worker's writes reach no value | The check. Probes: an open draft, and workers frozen in a loop of puts. |
| Ids are never reused | The check. Probe: across a restored registry. |
| **3. Nothing is freed while it is held or in flight** | The check: relays, nests and tickets under `delay`, `partial` and `one-way`. `test_processes`: unread for 45 s. |
| Messages come once and in order; `flush` means arrived | The check numbers them all. Probe: flushed, and read after their sender's host is expelled. |
| Each kind of ticket, `cancel` and `ttl` | The check and `test_tickets`. Probes: after the maker's host has died; ended on the last host; after both keepers are replaced. |
| A ticket waits only for the hosts that it depends on | The check. Probe: every other host silent in turn. |
| A load that timed out can be tried again | The check retries its loads. Probe: with either keeper silent. |
| **4. Expelled after 30 s, for good** | The check: `pause-29`, `pause-33`, `busy`, `pause-host-*`, `isolate-long`. Probe: the first instant after 33 s, for carried, cached, own and remote handles. |
| A dead node's workers get `Expelled` | The check. Probe: calls that were already waiting. |
| A name has one live worker | `test_messages`. Probe: a rank that is restarted on other hosts. |
| Losing etcd loses nothing and expels nobody | The check: `registry-outage`, `registry-for-one`. Probes: the leader killed or frozen; all three dead for a minute; every node frozen. |
| An emptied or restored registry is refused | Probes: files and etcd, in three states each. |
| **5. Memory is back in 15 s, as the system counts it** | The check: listings and `/proc`, under load and idle. Probes: a dead node whose workers and their children live on. |
| A silent host delays only what it keeps or may hold | The check. Probes: a host that once saw a value's container. |
| Every error has a cause | The check. `test_limits` has each error's class. |
| The other calls, and `LocalCluster` | `test_exchange`, `test_values`, `test_messages`, `test_carried`, `test_launcher`. Probe: `put_async`'s future. |
| The commands, and the documents' examples | `test_commands`, `test_watching`, `test_run`, `test_demo`, `test_docs`, `test_guides`. |
| Secrets, other users, etcd with TLS, garbage | `test_security` and [the attacks](garbage.md). The audit did not repeat these. |
| The figures | [The benchmark](../docs/performance.md), which the audit did not repeat. |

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
| [separate machines](separate-machines.md) | Nothing: 69 late frees and one early expiry were the judge's mistakes. | `1330123`, `b7bdb08`, [reviewed](test-changes.md) |

## The runs

### The 30 minutes

On one machine with 32 cores, with 1,000 workers on 60 nodes:

```sh
moorings check --seed 1 --hosts 60 --workers 1000 --seconds 1800 --puts 460 --handoffs 50000 \
    --handles 3300000 --forwards 200000
```

| commit | messages | live handles | puts | fetches | verdict |
| --- | --- | --- | --- | --- | --- |
| `6ad4143`, without the last two options | 74.7 million | thousands | 853,135 | 1,459,185 | **promise 5 broken twice**, and three times by today's judge |
| `1ced004` | 380.3 million | 2.97 million | 1,675,107 | 2,414,791 | clean |

The late values had waited for a silent [witness](losing-both-keepers.md#the-second-design-a-witness-that-holds-nothing), which now holds
nothing. The second run had the same seed, and a [stricter judge](checking.md#closing-the-judges-gaps). Its median second had 183,219 of the 200,000 forwards
that were offered. With the relays and other messages it averaged 211,000 a second. The verdict:

```text
Checked: 473,931 arrays kept after a drop, 2,178 bits flipped on the wire, 538 expulsions, 2,414,791 fetches, 183,219 forwards in the median second, 2,971,350 handles in the median second, 836 idle memory samples, 357 listings judged, 109,220 memory samples under load, 380,344,118 messages, 1,675,107 puts, 234,108 relays, 191,439 tickets loaded, 84,793 uses of an expelled worker's handles, 1,608 workers, 42 workers that outlived a pause or a busy spell
Faults: 1 absent, 5 busy-worker, 3 corrupt, 18 cut, 5 cut-registry, 180 delay, 3 drain, 9 kill-node, 9 kill-node just after a put, 50 kill-worker, 2 pause-host 29 s, 2 pause-host 33 s, 10 pause-worker 29 s, 10 pause-worker 33 s, 3 stop-node
Errors that a fault or the load explains: 3 cancel Expelled, 72 cancel Timeout, 14 connect Timeout, 8,067 connect Unavailable, 2 dumps PeerGone, 133 dumps Timeout, 124 fetch Expelled, 859 fetch Timeout, 20 fetch ValueLost, 4,462 flush PeerGone, 756 flush Timeout, 1,069 greet PeerGone, 148 greet Timeout, 7,550 loads BadHandle, 6 loads Expelled, 40,179 loads HandleExpired, 409 loads Timeout, 80 put Expelled, 612 put NotSaved, 348 put Timeout, 316 recv Expelled, 9 send Expelled, 3,528 send PeerGone, 7,756 send Timeout

1. A saved value survives the loss of its owner or its backup: held
2. A fetch returns the bytes that were written, or an error: held
3. Nothing is freed while a worker holds it or a message carries it: held
4. A worker that is silent for 30 s is expelled, and its handles never revive: held
5. Memory comes back within 15 s: held
Messages arrive once and in order, and tickets serve only their addressees: held
Every error, expulsion and long wait has a fault that explains it: held
```

### Are the explanations real?

A judge that excuses too much also says "held". So the auditor matched that record's errors to its faults with a separate script.

| errors | what the record shows |
| --- | --- |
| 20 `ValueLost` | They are of 12 values, all listed on hosts 15 and 30, which were cut off together. The first came 30.7 s into the cut, and the last 0.2 s after host 30 returned. Nine were then read right, within 4.3 s of that return. Nobody asked for the other three after it. |
| 859 fetches that timed out | In 856 the caller, or its host, was paused, cut off or without the registry. The other 3 were during that same double cut, for values put on host 15. |
| 612 `NotSaved`, and 348 puts that timed out | 366 were on a host being drained, and 246 on one that was cut off. Every timeout was of a caller in trouble, as above. No put on a healthy host failed. |
| 538 `Expelled`, 8,081 failed connects | Every one met a fault of that worker or its own host, or for 9 connects, the registry. |
| 3,528 `PeerGone` from `send` | Every receiver had left, been killed or lost its node, or had been paused or cut off for 29.5 s. |
| 614 ticket calls that timed out | 513 were on a healthy host while another was in trouble. The record can't show that the ticket depended on that one. |

The errors of `flush` and `greet`, and the `BadHandle` and `HandleExpired` that the load provokes, were left to the judge.

### Separate machines, and the simulator

On `1ced004`:

- **8 machines and a three-member etcd: clean**, under [partitions, power cuts, frozen and destroyed machines and clock jumps](separate-machines.md#faults), with
  93,933 puts, 18.9 million messages and 52 expulsions. Each machine was offered its share of the full load, and the median second
  had 20,532 of 26,667 forwards. All 114 `ValueLost` were for values put on one of two hosts that were cut off together,
  between 31 s into that cut and 2 s after it.
- **10,000 seeds of 120,000 actions with `--ambush`: none failed**, in 129.1 million sole handoffs and 126,439 faults.
- **100,000 seeds with `--ambush --plots`: one failed**, [seed 85231](bugs.md#seed-85231-contents-lost-when-a-cluster-of-two-is-lost-during-a-drain).

On `30f5ce4` both campaigns were repeated, and no seed failed.

### After the last fix

`30f5ce4` changed the protocol after those runs, so they were repeated on it, with the same seeds. **All were clean:** the 30 minutes
(379 million messages, 1.67 million puts, and 182,426 forwards and 2.96 million handles in the median second), the 8 machines, and both campaigns.
Those 30 minutes had 304 `ValueLost` of a fetch where the first had 20. A third auditor matched them, and 3 of a load, to the raw record with a separate script.
They are of 156 values. Of those, 154 were listed on exactly hosts 55 and 58, and 2 were put there just before those hosts were cut off together.
The errors ran from 30.7 s into that cut until 0.9 s after the first host's return. 106 of the values were then read right. The load did not ask for the other 50 again.
Both records are also clean by [a stricter judge](test-changes.md#the-checks-judge-made-stricter-by-a-third-auditor).

`560416b` then changed what a new keeper is told during a drain. It has had only 30,000 simulator seeds with ambushes and plots, and 180 s of the
check on 12 nodes with three drains and a double cut (`--seed 5 --workers 96 --faults drain,isolate-two,crash`). Both were clean.

### Small clusters, at random

A third auditor drove real nodes on `a10a458` through random stories: two or three hosts with nests in open tickets, then one or two joiners, a drain, and one or two hosts
paused until they were expelled, of which at most one was killed. Afterwards every unspent ticket had to load, every byte be right, and the store become empty.
With pauses alone, about 700 stories lost nothing. The loss below showed only once packets between two hosts were dropped as well, in a network namespace, and then in 2 stories of 160.

- **Lost data.** B puts a value, and A puts a container of it and pickles that. A falls silent, two hosts join, and B can't reach one of them. B is drained, and falls silent too.
  Both are expelled, and B returns. The ticket, which nobody has loaded, raises `HandleExpired`, and both values are gone.
- **The wrong error.** A ticket is cancelled. Both founders fall silent, and the only joiner is drained before they are expelled. Once they return, that ticket raises `ValueLost`, not `HandleExpired`.

`597dfdb` mends both. On it, 880 stories with dropped packets lost and leaked nothing, and one gave **the wrong error again**. In a cluster of three, a ticket is cancelled, and its two keepers are
expelled too close together for a new backup. Two hosts join, the last founder is drained, and a keeper returns. The ticket then raises `ValueLost`. One that was not spent loads rightly. [That is mended too](bugs.md#an-ended-ticket-that-said-valuelost-for-ever).

## As a new user

On `a10a458`, an ordinary user with an empty home, no caches and Debian's Python followed the README on 8 cores. `make demo` took 68 s and
`pip install .` 80 s, and the first example and [Five minutes](../docs/start.md) ran as written. `make test` passed in 18 minutes and 7.2 GB,
leaving out two tests that need root. The machine already had Rust, and the system packages of `.ci/run`.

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

All but `make test` was repeated in a new clone of `958c84f`. These were left:

- A `--listen` port that can't be had gives only the system's error, without the address.
- `connect("HOST:PORT")` says that there is no such file, and mentions the socket only at the end.
- `numpy.asarray(handle)`, with `fetch` forgotten, gives an array of one object. Refusing would also forbid arrays of handles.

## What remains unchecked

- **Faults at full load on 60 separate machines**, beyond the benchmark's one lost host. The check has run on 8, and not with packet loss, a small MTU, or a full disk under etcd.
- **Values over 256 MB under faults.** The check's are of 1 KB to 1 MB, and a few of 32 MB.
- **Three or more host faults that overlap, and the fix for seed 85231.** Only the simulator and scripted tests reach those. The last
  campaigns each found a new way to fail among nests, open tickets and two or more losses, so there may well be more.
- **C and Fortran** under pauses and partitions.
- **The judge is lenient in known places.** Any silent host excuses the wait of a container's open ticket, and the late free of a value that was relayed, in the crowd, never listed, or on a host that had had a fault.
  [The promises](../docs/promises.md#what-the-check-cant-see) say what else it can't see.

These are known to fall short of a promise, and are documented and not mended:

- A killed node's memory [stays](../docs/limits.md#memory) while a worker there is paused, or only forked children are left.
- The [rare cases](../docs/protocol.md#what-is-not-promised) after both keepers are lost. Most need a third loss, but not all.
  Reading the last fix, after this audit, showed [one more](bugs.md#what-a-second-reader-found-in-that-cure).
- Ids after a restored registry are unlikely to recur, and not certain not to.

Two events were never explained for certain. `test_every_promise_holds[two-at-once]` once saw a late free on `ec0b311`, before the witness was mended, and its
record was not kept. And one benchmark exchange [took 32 s](bugs.md#not-found-a-wait-of-32-s).
