# The audit

The auditor wrote none of Moorings and read none of its code: only the requirements, the user's
documents, `moorings check` and the nodes' logs. The method was to list each promise, find what checks
it, and probe the rest with real processes and the real limits of 30 s and 15 s.

**The 30-minute check of `6ad4143` was not clean.** Promises 1 to 4 held. Two of 853,135 values were
freed late, for [a reason that is known and not fixed](#the-30-minutes).

## Each promise, and what checks it

"The check" is [`moorings check`](checking.md), with its episodes by name. "Probe" is one of the
tests in `tests/test_audit*.py`, which the audit added. Other names are files in `tests/`.

| promise | checked by |
| --- | --- |
| **1. A saved value survives its owner or its backup** | The check: `restart` and `lose-in-turn`, just after a put. Probe: a keeper restarted as a 256 MB fetch begins. |
| Fetches and puts go round a lost host at once | The check's 10 s timeouts. Probe: a put goes round a silent backup, and then its owner dies. |
| Values get a new backup | Probes: four hosts down to one; 16 restarts in a row, each as soon as `stats` says that it is safe. |
| A full store evicts nothing | `test_limits`. Probe: a full store under load loses a host, repairs once there is room, and loses another. |
| After `drain`, a host has no copy that matters | The check: `drain`. Probes: killed under load together with a second host; 16 drains in a row. |
| Both copies lost is an error, and no hang | The check: `lose-two`. Probe: `fetch`, `fetch_rows`, `fetch_many` and `loads`, with no timeout. |
| A value is back once either expelled host is | The check: `isolate-two`. Probes: owner or backup returns; a worker or only a pickle holds it. |
| **2. The bytes that were written, or an error** | The check compares every word, also under `corrupt`. `test_values`. |
| Arrays outlive a drop, an expulsion and their node | The check. Probes: the node ends while a neighbour is closed, forked, paused or expelled. |
| An expelled worker's writes reach no value | The check. Probes: an open draft, and six workers frozen in a loop of puts, after the store has been filled afresh. |
| Ids are never reused | The check. Probe: across a restored registry. |
| **3. Nothing is freed while it is held or in flight** | The check: relays, nests and tickets under `delay`, `partial` and `one-way`. `test_processes`: unread for 45 s. |
| Messages come once and in order; `flush` means arrived | The check numbers them all. Probe: bodies of up to 8 MB, flushed, and read after their sender's host is expelled. |
| Each kind of ticket, `cancel` and `ttl` | The check and `test_tickets`. Probe: all kinds, after the maker's host has died. |
| **4. Expelled after 30 s, for good** | The check: `pause-29`, `pause-33`, `busy`, `pause-host-*`, `isolate-long`. Probe: the first instant after 33 s, for carried, cached, own and remote handles, and by seven routes afterwards. |
| A dead node's workers get `Expelled` | The check. Probe: calls that were already waiting. |
| A name has one live worker | `test_messages`. Probe: a rank that is killed and restarted on other hosts. |
| Losing etcd costs nothing and expels nobody | The check: `registry-outage`, `registry-for-one`. Probes: the leader of three killed, or frozen, under load; all three dead for a minute; every node frozen for 40 s. |
| An emptied or restored registry is refused | Probes: files and etcd; emptied, with older members, and with only older leases. |
| **5. Memory is back in 15 s, as the system counts it** | The check: listings and `/proc`, under load and idle. Probes: a killed or stopped node whose workers live on. |
| Every error has a cause | The check. `test_limits` has each error's class. |
| The other calls, and `LocalCluster` | `test_exchange`, `test_values`, `test_messages`, `test_carried`, `test_launcher`. Probe: `put_async`'s future. |
| The commands, and the documents' examples | `test_commands`, `test_watching`, `test_run`, `test_demo`, `test_docs`, `test_guides`. |
| Secrets, other users, etcd with TLS, garbage | `test_security` and [the attacks](garbage.md). The audit did not repeat these. |

All 42 probes pass on `6ad4143`, on two cores, five at a time, in 277 s. They pass on `dcb944b` too. One more, added after the long
run, shows its finding and is marked as expected to fail.

## Findings

[Bugs](bugs.md) has the causes of those that were fixed, and also the ones that the simulator, the model checks and reading found.

| found by | what a user would have seen | fix |
| --- | --- | --- |
| the check | A freed value was listed again while a spent ticket was loaded. | `613616d` |
| the check | `PeerGone` for a live worker whose name could not be looked up in time. | `5da8105` |
| the check | **Lost data.** A container came back with its host, but the value inside had been freed. | `40f54db` |
| the check | When only one host could reach the registry, its puts failed and memory was late. | `f87102d` |
| the check | With two of five hosts cut off, every put on a third failed for 31 s. | `f9dd910` |
| [separate machines](separate-machines.md#faults) | 69 values seemed to be freed late. They were rightly held, and the judge was wrong twice. | `1330123`, [reviewed](test-changes.md) |
| [separate machines](separate-machines.md#losing-a-machine-at-peak) | After one host was lost, `flush` failed for ever and waited for nobody. | `b1bd045` |
| a probe | **Lost data.** A value held only by a pickle did not come back with its host. With both hosts dead, an unspent ticket gave `HandleExpired`, not `ValueLost`. Its fix was already on its way. | `21eb103` |
| a probe | A dead node's 201 MB stayed, because one worker kept one array of 8 MB. | `b1bd045` if stopped, `425113e` if killed |
| a probe | **Wrong bytes.** After a registry was restored and the nodes restarted, ids recurred, and an old ticket fetched a new value. | `9c17467` |
| the check, at 1,000 workers | Nine puts blamed their backups with `NotSaved`, after waiting 9.6 s or more for the registry. | `6ad4143` |
| [separate machines](separate-machines.md#faults), on `6ad4143` | A reusable ticket seemed to expire 7 ms before its cancel. The judge had not allowed for clocks that drift. The same record is now clean; the run was not repeated. | `b7bdb08`, [reviewed](test-changes.md) |
| the 30 minutes | Two nested values were freed late, while a host that had no copy or handle was silent. | **none** |

The wrong bytes were in the step after the promise. Nodes did notice a restored registry, and stopped,
in all six probes. Nobody had asked what happens when the operator then starts them again.

Three sentences in the documents claimed too much, and now say what happens. `moorings expel` does not
void handles at once: a local fetch on a live host still worked just after it, and failed 2 s later.
`under_replicated` stays 0 until a dead keeper is expelled. And only running nodes notice a restored registry.

## The runs

Three trials on `724d7a4` had 1,000 workers, 60 nodes and 120 to 130 s of load, with seeds 2, 3 and 4.
The first found the nine puts above. The other two, with other faults, were clean.

### The 30 minutes

It was run once, on `6ad4143`, on one machine with 32 cores:

```sh
moorings check --seed 1 --hosts 60 --workers 1000 --seconds 1800 --puts 460 --handoffs 50000
```

It achieved 41,500 messages a second, a fifth of the full load. The machine was 34% idle on average,
and 4% in its busiest 10 s, so a somewhat higher rate might have been held. Other tests shared it for the
first minutes. The verdict:

```text
Checked: 280,656 arrays kept after a drop, 1,654 bits flipped on the wire, 538 expulsions, 1,459,185 fetches, 902 idle memory samples, 358 listings judged, 109,094 memory samples under load, 74,680,478 messages, 853,135 puts, 237,435 relays, 191,214 tickets loaded, 72,262 uses of an expelled worker's handles, 1,608 workers, 42 workers that outlived a pause or a busy spell
Faults: 1 absent, 5 busy-worker, 3 corrupt, 18 cut, 5 cut-registry, 180 delay, 3 drain, 9 kill-node, 9 kill-node just after a put, 50 kill-worker, 2 pause-host 29 s, 2 pause-host 33 s, 10 pause-worker 29 s, 10 pause-worker 33 s, 3 stop-node
Errors that a fault or the load explains: 1 cancel Expelled, 262 cancel Timeout, 14 connect Timeout, 8,084 connect Unavailable, 1 dumps Expelled, 126 dumps Timeout, 104 fetch Expelled, 2,571 fetch Timeout, 17 fetch ValueLost, 1 flush Expelled, 4,449 flush PeerGone, 576 flush Timeout, 727 greet PeerGone, 150 greet Timeout, 7,441 loads BadHandle, 14 loads Expelled, 39,527 loads HandleExpired, 687 loads Timeout, 73 put Expelled, 398 put NotSaved, 2,827 put Timeout, 336 recv Expelled, 8 send Expelled, 2,817 send PeerGone, 332 send Timeout

1. A saved value survives the loss of its owner or its backup: held
2. A fetch returns the bytes that were written, or an error: held
3. Nothing is freed while a worker holds it or a message carries it: held
4. A worker that is silent for 30 s is expelled, and its handles never revive: held
5. Memory comes back within 15 s: BROKEN 2 times
    1799063687.05  still listed: db4d128079c4afac-v162.331469914261 (25-14124-b1f6c3b21ebf), 15.7 s after its last holder let go, and 0.7 s past its deadline
    1799064679.71  still listed: db4d128079c4afac-v449.442781983883 (10-11384-bc23efb443e4), 23.0 s after its last holder let go, and 8.0 s past its deadline
Messages arrive once and in order, and tickets serve only their addressees: held
Every error, expulsion and long wait has a fault that explains it: held
```

Both late values were the innermost of three, `outer[middle[inner]]`. For the first:

1. `outer` had its backup on host 51. `middle` and `inner` had theirs on host 15.
2. `outer` was dropped and freed. Host 51 then had no copy of any of them, and no worker there had had a handle.
3. 51 s later, host 51 was cut off.
4. `middle` was dropped, and freed on time. `inner` was dropped too, but was listed until host 51 was expelled.

Six nodes and one pause reproduce this in 25 s, and there `moorings why` gives the holder as "a value on"
the paused node. As `outer`'s backup, that node was the first other to get a handle to `middle`. So it became
the [witness](losing-both-keepers.md) that holds `middle`'s contents, and it must itself let them go. The
second case fits too: a host that backed up some of the owner's puts had been killed, though no listing caught
`outer` there. So the fix for the lost contents, above, caused this. Nothing is lost and nothing leaks: both
values were gone by the first listing after the expulsion.

One could argue that the witness "may hold" the value, which the promise lets wait. But no user could tell that
this host had anything to do with it, so the judge was left as it is. The simulator had met a silent witness
too, and its oracle was taught to allow the wait. A fix would have the container's owner,
when it frees the container, release the witness's holds on its behalf.

### After the last fixes

`20f14e0` and `dcb944b` changed the protocol while that run was under way, for the simulator's findings about
open tickets after both keepers are lost. There was no time for 30 minutes more.
The same command with `--seed 3 --seconds 240` was **clean on `dcb944b`**: 120,048 puts, 199,654 fetches and
9.4 million messages, with 50 crashed workers, four killed nodes, three cuts and a drain. It is too short to
say anything about the late frees, whose probe still fails on that commit.

## What remains unchecked

- **A clean 30 minutes, and separate machines after `6ad4143`.** The simulator also has
  [seeds that still fail](test-changes.md).
- **Faults at the full 200,000 handoffs a second and 3 million handles.** The check's Python workers and
  proxies can't reach that on 32 cores, and it keeps thousands of handles alive. Only the benchmark's one
  lost host has been tried at that rate for each machine.
- **Values over 256 MB under faults.** The check's are of 1 KB to 1 MB, and a few of 32 MB.
- **Three or more host faults that overlap.** Only the simulator has those, and the documents list what
  a third loss may cost.
- **C and Fortran** under pauses and partitions.
- **A killed node's memory, if a worker there is paused or has forked.** The arrays stay right, but the
  [known limits](../docs/limits.md#memory) say that the rest is not freed. That falls short of promise 5.
- **Ids after a restored registry** are now unlikely to recur, and not certain not to.
- **The judge is lenient in one known place.** Any silent host excuses a ticket's wait.
  [Other gaps](checking.md#closing-the-judges-gaps) have been closed.
- Packet loss, a small MTU, and a full disk under etcd.

## The same miss may fail the test suite

On ec0b311, `test_every_promise_holds[two-at-once]` failed once: one value was still listed 22.4 s after its last holder let go.
The record was not kept, so the cause is unknown, though it looks like the silent witness above. The test is unchanged, and
can fail again until that is mended.
