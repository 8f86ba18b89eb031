# The audit

Four auditors, one after the other, wrote none of Moorings and read none of its code for this: only the requirements,
the documents, the tests, `moorings check`, and what it recorded. The method was to list each promise, find what checks
it, and probe the rest with real processes and the real limits of 30 s and 15 s.

**On `3b8653e`, 30 minutes near the full load were clean. On 8 separate machines, that commit freed five values late.** `125cf00` mends that and was clean on those machines and in 6 minutes of the same load, but **has not had the 30 minutes**.
[The runs](#the-runs) give each one's commit. Every round of checking has found a bug that the one before had missed, and [some things remain unchecked](#what-remains-unchecked).

## Each promise, and what checks it

"The check" is [`moorings check`](checking.md), with its episodes by name. "Probe" is one of the
tests in `tests/test_audit*.py`, none of which is expected to fail. Other names are files in `tests/`.

| promise | checked by |
| --- | --- |
| **1. A saved value survives its owner or its backup** | The check: `restart` and `lose-in-turn`, just after a put. Probe: a keeper restarted as a 256 MB fetch begins. |
| Fetches and puts go round a lost host at once | The check's 10 s timeouts. Probe: a put goes round a silent backup, and then its owner dies. `test_long_puts`. |
| Values get a new backup; a full store evicts nothing | Probes: four hosts down to one; 16 restarts in a row; a full store that loses two hosts in turn. `test_limits`. |
| After `drain`, a host has no copy that matters | The check: `drain`. Probes: killed under load together with a second host; 16 drains in a row. |
| Backups go to another rack | Probe: a whole rack is lost. |
| A small cluster may grow and be drained | Probes: two hosts and one or two joiners, with nests in open tickets; a drain that lacks a host, or room. |
| Both copies lost is an error, and no hang | The check: `lose-two`. Probe: every way to fetch or load, with no timeout. |
| A value is back once either expelled host is, with its contents and open tickets | The check: `isolate-two`. Probes: owner or backup returns; a worker or only a pickle holds it, or its container. |
| **2. The bytes that were written, or an error** | The check compares every word, also under `corrupt`. `test_values`. |
| Values of 2 GB too; C and Fortran too | [By hand](#probes-made-by-hand). |
| Arrays outlive a drop, an expulsion and their node | The check. Probes: the node ends while a neighbour is closed, forked, paused or expelled. |
| An expelled worker's writes reach no value | The check. Probes: an open draft, and workers frozen in a loop of puts. |
| Ids are never reused | The check. Probe: across a restored registry. |
| **3. Nothing is freed while it is held or in flight** | The check: relays, nests and tickets under `delay`, `partial` and `one-way`. `test_processes`: unread for 45 s. |
| Messages come once and in order; `flush` means arrived | The check numbers them all. Probe: flushed, and read after their sender's host is expelled. |
| Each kind of ticket, `cancel` and `ttl` | The check and `test_tickets`. Probes: after the maker's host has died; ended on the last host; after both keepers are replaced. |
| A ticket waits only for the hosts that it depends on | The check. Probe: every other host silent in turn. |
| A load that timed out can be tried again | The check retries its loads. Probe: with either keeper silent. The client's tests: a load that goes through too late. |
| **4. Expelled after 30 s, for good** | The check: `pause-29`, `pause-33`, `busy`, `pause-host-*`, `isolate-long`. Probe: the first instant after 33 s, for carried, cached, own and remote handles. |
| A dead node's workers get `Expelled` | The check. Probe: calls that were already waiting. |
| A name has one live worker | `test_messages`. Probe: a rank that is restarted on other hosts. |
| Losing etcd loses nothing and expels nobody | The check: `registry-outage`, `registry-for-one`. Probes: the leader killed or frozen; all three dead for a minute; every node frozen. By hand: out of space. |
| An emptied or restored registry is refused | Probes: files and etcd, in three states each. |
| **5. Memory is back in 15 s, as the system counts it** | The check: listings and `/proc`, under load and idle. Probes: a dead node whose workers and their children live on. |
| A silent host delays only what it keeps or may hold | The check. Probes: a host that once saw a value's container. |
| Fetching ahead changes no answer, keeps its limits, and a wrong guess is freed | The check runs with it on, but does not count it. The client's tests. |
| Room goes to the oldest put that fits; idle connections close | The client's and the transport's tests. The audit did not repeat these. |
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
| [random stories](#small-clusters-at-random), reading | **Lost data** after two losses, when a cluster of two grew: a nest in an open ticket was freed. | `597dfdb` |
| [random walks](random-walks.md) | **Lost data** after a drain and losses: `status` called a value safe whose next owner lacked it. | `597dfdb` |
| random walks, reading | A ticket that had ended loaded all the same, and gave a value or contents that were gone. | `597dfdb`, `8dc4f3f`, `535651b`, `3b8653e` |
| random stories, reading | The wrong error: `ValueLost` for an ended ticket, and `HandleExpired` for a live reusable one. | `597dfdb`, `e787eaf`, `8dc4f3f` |
| the simulator | After four losses, a ticket with no value stayed for ever (seed 86255). | `8ad7c2a` |
| reading | **A node could hang for good** during a put of over 4 MiB. A garbage worker could make one panic, and fetching ahead could overfill a small store. | `219703b`, `d2c1f50` |
| reading | New puts starved a waiting one. A load that went through too late held values that nobody could free. | `c2c7fd2`, `77844fb` |
| the hour on 60 machines | A node's memory crept up, most likely with its pools of connections. | `5502ae8` |
| a probe | A put of 1 to 2 GB whose backup died waited 32 s for the expulsion, in 4 of 11 tries. | `3b8653e` |
| [separate machines](separate-machines.md#a-ticket-that-timed-out-held-its-value) | A `dumps` that timed out held its container until a silent third host answered. | `125cf00` |
| the check | Nothing: the judge was wrong about 69 late frees and an early expiry on separate machines, and about contents that waited for a backup which their put had gone round. | `1330123`, `b7bdb08`, `c622749`, [all reviewed](test-changes.md) |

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

The late values had waited for a silent [witness](losing-both-keepers.md#the-second-design-a-witness-that-holds-nothing), which now holds
nothing. Every run had the same seed. The judge has [become stricter](test-changes.md#the-checks-judge-made-stricter-by-a-third-auditor) since the first, and
[more lenient in one case](test-changes.md#contents-that-waited-for-a-backup-which-their-put-had-gone-round). Of the 200,000 forwards a second that were offered, the median second on `3b8653e` had 91%.
With the relays and other messages it averaged 210,000. Its verdict:

```text
Checked: 471,708 arrays kept after a drop, 2,115 bits flipped on the wire, 538 expulsions, 2,400,547 fetches, 182,439 forwards in the median second, 2,956,038 handles in the median second, 783 idle memory samples, 357 listings judged, 109,221 memory samples under load, 377,611,538 messages, 1,666,311 puts, 230,823 relays, 189,869 tickets loaded, 84,335 uses of an expelled worker's handles, 1,608 workers, 42 workers that outlived a pause or a busy spell
Faults: 1 absent, 5 busy-worker, 3 corrupt, 18 cut, 5 cut-registry, 180 delay, 3 drain, 9 kill-node, 9 kill-node just after a put, 50 kill-worker, 2 pause-host 29 s, 2 pause-host 33 s, 10 pause-worker 29 s, 10 pause-worker 33 s, 3 stop-node
Errors that a fault or the load explains: 2 cancel Expelled, 68 cancel Timeout, 14 connect Timeout, 8,055 connect Unavailable, 1 dumps Expelled, 1 dumps PeerGone, 150 dumps Timeout, 134 fetch Expelled, 868 fetch Timeout, 1 fetch Unavailable, 15 fetch ValueLost, 1 flush Expelled, 4,465 flush PeerGone, 725 flush Timeout, 1,083 greet PeerGone, 148 greet Timeout, 7,268 loads BadHandle, 5 loads Expelled, 40,090 loads HandleExpired, 419 loads Timeout, 1 loads Unavailable, 87 put Expelled, 560 put NotSaved, 404 put Timeout, 304 recv Expelled, 4 send Expelled, 3,365 send PeerGone, 7,756 send Timeout

1. A saved value survives the loss of its owner or its backup: held
2. A fetch returns the bytes that were written, or an error: held
3. Nothing is freed while a worker holds it or a message carries it: held
4. A worker that is silent for 30 s is expelled, and its handles never revive: held
5. Memory comes back within 15 s: held
Messages arrive once and in order, and tickets serve only their addressees: held
Every error, expulsion and long wait has a fault that explains it: held
```

### Are the explanations real?

A judge that excuses too much also says "held". So each record's errors were matched to its faults with a separate script.
On `3b8653e`:

| errors | what the record shows |
| --- | --- |
| 15 `ValueLost` | They are of 7 values, all listed on hosts 15 and 30, which were cut off together. They ran from 31.6 s into the cut until 0.1 s after host 30 returned. Two were then read right, and the other five were not asked for again. |
| 538 `Expelled` | 331 had lost their node. The rest had been paused or cut off for at least 29.5 s. |
| 869 fetches that waited and failed | In 853 the caller's host was cut off or without the registry. The other 16 were during that same double cut, for values put on host 30. |
| 560 `NotSaved`, and 404 puts that timed out | 336 were on a host being drained, and the rest on one that was cut off, paused or without the registry. No put on a healthy host failed. |
| 8,069 failed connects | Every one met a fault of that worker, its own host or the registry. |
| 3,365 `PeerGone` from `send` | Every receiver had left, been killed or lost its node, or had been paused or cut off for 29.5 s. |

The errors of tickets, `flush` and `greet`, and the sends that timed out, were left to the judge. The 20 `ValueLost` on `1ced004` and the 307 on `30f5ce4` had the same cause as these.

### Separate machines, and the simulator

The 8 machines had a three-member etcd, and [partitions, power cuts, frozen and destroyed machines and clock jumps](separate-machines.md#faults). Each was offered its share of the full load.

| run | commit | result |
| --- | --- | --- |
| 8 machines | `1ced004`, `30f5ce4` | Clean, each with over 93,000 puts, 18.8 million messages and 52 expulsions. |
| the same, with a join and three drains | `8ad7c2a` | Clean, with 101,926 puts, 20.0 million messages and 120 expulsions. But the two hosts that were cut off together shared no value. |
| the same, with two that do | `3b8653e` | **Promise 5 broken for five values**: [a ticket that timed out](separate-machines.md#a-ticket-that-timed-out-held-its-value) held them while a host that never had them was silent. The rest held, in 102,487 puts and 20.1 million messages. |
| the same | `125cf00` | Clean, with 102,273 puts, 20.1 million messages and 120 expulsions. Two tickets timed out in the same way, and their values were freed on time. |
| 10,000 seeds of 120,000 actions, with `--ambush` | `1ced004`, `30f5ce4`, `535651b`, `125cf00` | None failed. The last had 129.8 million sole handoffs and 126,641 faults. |
| 100,000 seeds with `--ambush --plots` | `1ced004`, `535651b` | **One failed each time**: [85231](bugs.md#seed-85231-contents-lost-when-a-cluster-of-two-is-lost-during-a-drain), then [86255](bugs.md#seed-86255-a-ticket-with-no-value-for-ever). |
| the same | `30f5ce4`, `8ad7c2a`, `125cf00` | None failed. |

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
| The same, paused until it was expelled | The other hosts' memory came back. **Its own host kept the room** until it resumed, and got `Expelled`. [Since fixed](paused-workers.md). |
| A C and a Fortran worker, their node, or both, paused for 29 s and for 33 s | Right bytes after 29 s, and `Expelled` after 33 s. An array that was kept stayed right. 12 of 12. |
| etcd out of space for 45 s | Nothing was lost and nobody expelled. **Each node logged eight lines a second**, and one was seen to advise expelling three live hosts. |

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

All but `make test` was repeated in a new clone of `958c84f`. `f255fa1` and `f4cf756` mend two more messages, for a port that can't be had and for `connect("HOST:PORT")`.
One was left: `numpy.asarray(handle)`, with `fetch` forgotten, gives an array of one object. Refusing would also forbid arrays of handles.

## What remains unchecked

- **The 30 minutes on `125cf00`.** Nor did they show the bug that it mends, which `30f5ce4` had too.
- **Faults at full load on 60 separate machines**, beyond the benchmark's one lost host. The check has run on 8, and not with a small MTU.
- **Values over 32 MB under load and faults together**, or under a partition. The probes had one value and one fault at a time.
- **Three or more host faults that overlap.** Only the simulator, the walks and scripted tests reach those. Nearly every
  campaign found a new way to fail among nests, open tickets and two or more losses, so there may well be more.
- **C and Fortran** under partitions, or under load with faults.
- **The judge is lenient in known places.** Any silent host excuses the wait of a container's open ticket, and the late free of a value that was relayed, in the crowd, never listed, or on a host that had had a fault.
  [The promises](../docs/promises.md#what-the-check-cant-see) say what else it can't see.

These are known to fall short of a promise or a target, and are documented and not mended:

- A killed node's memory [stays](../docs/limits.md#memory) while a worker there is paused, or only forked children are left. So, [rarely](paused-workers.md#what-stays), does the room of a fetch whose worker is paused.
- The [rare cases](../docs/protocol.md#what-is-not-promised) after both keepers are lost. Most need a third loss, but not all.
- A put of over about 20 MB [waits more than 1 s](../docs/limits.md#waiting), and up to about 6 s, for a backup that freezes.
- A node's memory for each handle is within its target, but still [not flat over an hour](../docs/performance.md).
- Ids after a restored registry are unlikely to recur, and not certain not to.

Two events were never explained for certain. `test_every_promise_holds[two-at-once]` once saw a late free on `ec0b311`, before the witness was mended, and its
record was not kept. And one benchmark exchange [took 32 s](bugs.md#not-found-a-wait-of-32-s).
