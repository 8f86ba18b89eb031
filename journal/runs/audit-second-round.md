---
topic: Knowing that it works
summary: "The promises, judged again from outside after recovery was rewritten."
---

# The second audit

Recovery had been rewritten, and much had been added since [the first audit](audit.md). Somebody who had read neither the code nor
`moorings check` listed the promises of the users' pages, and wrote `tests/audit`, which records what clients send and get back
while things fail, and judges the record.

```sh
make audit                         # the light passes, three runs side by side: half an hour on 12 cores
make audit AUDIT="apart pairs"     # passes or runs by name; --help lists them
make audit AUDIT=full              # under full load: 11 minutes on 32 cores
```

It needs user namespaces, `ip` and etcd, and no root. It prints a verdict for each run, keeps the records and the nodes' logs, and exits with 0 only if
every promise held. `AUDIT="--judge --records FOLDER"` judges one run again. `tests/judges/test_audit.py` makes two short runs, then doctors their
records in over twenty ways, and the judge must object to each.

## The promises

The names are the judge's.

| check | promise |
| --- | --- |
| saved values survive | `ValueLost` only when all of a value's keepers have died within 9.5 s of each other, or while no repair could run, and that has been made known. So no cut, pause or expulsion loses anything. |
| lost is final | Once a call has raised `ValueLost`, no fetch of that value works on that node, unless its handle is carried, or the value has been saved again from one that was. None ever works through a handle that has raised it. |
| exact bytes | Every fetch, part, message and load gives what was put or sent. So does an array that is read again up to 40 s after its drop, or after its node's death. |
| ids are not reused; only addressees load | As they say. |
| nothing is freed early | While a worker, a message, a ticket or a container holds a value that is too large to be carried, it is in every listing that is made between faults. And its last holder fetches it. |
| once and in order; messages arrive | A message is missing only if its receiver has gone, or its sender's host went before a flush. |
| the silent are expelled; no revival | After 33 s of silence, or after the first `Expelled`, no call of that worker succeeds, and no new worker can use its handles. |
| errors have causes; waits have causes; calls end | [The table of explanations](../../testing/check/README.md#what-counts-as-an-explanation). It covers expulsions before 29 s, `HandleExpired` after a load that failed, and `Unavailable` for a value that is known to be lost. |
| repaired on time | No value is short of a copy once its repair is due, unless all its keepers are silent. |
| freed on time | No listing shows a value 15 s after its last hold ended, or after a silent host that had to do with it returned or was expelled. |
| lookups are fresh | A `lookup` gives what some call published, or `NotFound`, and nothing had surely been written over that. A name holds its values like any other holder. |
| senders switch; a replaced worker can't publish | A second after a take-over, nothing that is sent to the name reaches the old holder. |
| chosen; news is true; news comes; workers are listed | `recv` gives the oldest message that matches. Neither it nor `watch` reports the death of a live worker, and `watch` reports every real one. |
| a cancelled send sends nothing | Nor does any other cancelled call lose or leak anything. |
| detours are prompt | Under a cut between two hosts, no message takes over 3 s, and the cut explains no error. A suspended job explains none either, nor a slow host one of another host's puts or fetches. |
| disks are freed | Nothing is spilled at the end. A full disk explains only `StoreFull`, within 21 s, and that host's waits. Damage explains `ValueLost` only if it hit every keeper. |
| memory comes back | At the end, with every worker still connected, there are no values or handles, and the kernel counts at most 16 MB for each node. |

A second independent reader went through the pages again. These promises are made there and are not checked here.

| promise | what checks it |
| --- | --- |
| `published()` takes effect at one moment. | `moorings check --published` |
| With no timeout, a fetch or a put gives up in 50 s. Once all keepers are expelled, only `Unavailable` will do. | `moorings check`. Here any wait with a cause passes. |
| Nothing can write to a sealed draft, nor an expelled worker to another value. Damage on the wire is detected. | `moorings check` |
| Memory comes back on time *on each host* while the load runs. | `moorings check`. Here it is exact only in the listings, and at the end. |
| What `status`, `why` and the metrics say; the limits on memory beyond `--memory`; C, Fortran and the integrations. | Their own tests, with no load. |

## The load

Seven hosts in network namespaces, a three-member etcd, and two worker processes on each host. Cuts drop packets without a word. In all, about 110 puts a second of 1 byte to
16 MB, and one of 65 to 140 MB every 6 s: plain, asynchronous or drafted, and half of them aimed. Each handle has one holder as a rule, who after up to 40 s sends it, nests it, reads part of it, or puts it in an open,
pickled, addressed or reusable ticket, and drops it at once. Some tickets have deadlines, are cancelled, or are loaded twice. Whatever fails is tried again.

For the second pass it also publishes and looks up a dozen names, tags its messages and chooses among them, watches every peer, and reads slabs. A quarter of
its calls are awaited, and a quarter of those are cancelled within 10 ms if they have not ended. A third process on each host takes four names over from the others, writes to them and publishes.

## The first pass

It was planned before it began, and is `first` in `tests/audit/plans.py`. Faults hit the hosts that keep the most values together. It ran at 9fdc5f9,
five runs at a time, on a busy machine. A run lasted three to four minutes, and had 120,000 to 340,000 calls.

| run | faults | result |
| --- | --- | --- |
| `workers` | Workers killed, leaving, and paused for 28, 34 and 54 s. Three restarts 10 s apart. A drain. | held |
| `apart` | Owner and backup die 10 s apart, in each order, once by losing power. One returns from a pause, and its fellow dies. | held; nothing lost |
| `both-die` | Both keepers die at once and are restarted; are said to be dead; die 2.5 s apart. | **15 values leaked** (finding 1) |
| `frozen` | A host paused for 27 and 55 s, its node alone for 12 s, and keepers that fall silent in turn for 1.5 to 4 s. | held |
| `both-away` | Both keepers paused, then cut off, until expelled. Both expelled, and only one returns. | **3 pickles lost, 50 values leaked** (findings 1 and 2) |
| `cuts` | A host cut off from the others, one way, and from the registry too, with `--encrypt-values`. | held |
| `pairs` | Two keepers cut from each other, both ways and one way. Two hosts cut from five. | held, once the audit was mended (b) |
| `registry` | etcd's leader killed; all of it down for 45 s; cut from one host; down while a host dies; emptied and restored. | held, once the audit was mended (a) |
| `three-copies` | With `--copies 3`: two keepers die, three are paused, they flap, three die. | **4 pickles lost, 20 values leaked** (finding 1); and (c) |
| `three-hosts` | Of only three hosts: one dies, two flap, two are paused for 40 s. | held, once the audit was mended (d) |

No fetch gave wrong bytes, and no message was lost, repeated or out of order. A ticket call that waited for one silent keeper took at most 3.8 s, and 6.6 s when two hosts were cut off.

### Mistakes of the audit's own

No run was repeated. The same records were judged again.

- (a) The judge took a `flush` that succeeded after an expulsion for a revival. With nothing to wait for it uses no handle, and nothing is promised of it.
- (b) A listing was asked of one end of a broken pair, which rightly called the other end's values short of a copy. Now neither end is asked.
- (c) With no live worker, `pickle.loads` connects a new one, as documented. The record took that load for the expelled worker's. Now it is marked.
- (d) The judge took quadratic time when a worker might have been expelled and was not.
- The judge first gave a repair the time to copy a whole host, up to 60 s, which could hardly fail. It now gives that of the largest group, as the page says. That showed that
  the repair of a host that has lost only the registry starts at its expulsion, which is right, since it answers until then.

## The second pass

It is `second` in the plans, and was made together with the first again as the features arrived. Each part was planned before it ran. The machine was busy throughout.

| run | faults |
| --- | --- |
| `suspended` | The whole job stopped for 60, 40 (with etcd), 3 and 12 s. |
| `detours` | A host reaches only one other, which dies and is restarted. Keepers cut from each other, one way and both. |
| `slow` | A keeper's link capped at 100, then 10 Mbit/s. |
| `spill-deaths`, `spill-full`, `spill-damage` | Five hosts of 384 MiB, with up to 3 GB on their disks. Deaths, pauses and flapping; one disk full, then all of them while a host dies; one keeper's files damaged or cut short, then both keepers'. |
| `storm`, `storm-of-three`, `deadly-storm` | 200 s of three overlapping series of pauses, cuts of every kind and outages of the registry: 45 to 60 faults. With three copies and encryption. With a death every 40 s. |

| at | held | did not |
| --- | --- | --- |
| 7853738 | `storm-of-three` | `deadly-storm` (finding 3), `detours` (5, and e), `storm` (2, 6, and f), `slow` (a put stayed with the slow host, before anything went round one; and h). In `slow`, `suspended` and `storm`, 16 ticket calls and publishes took 5 to 8 s with no fault near. Most were pickles of several handles (g), and all but three came in the same 15 s, in two runs at once, while the machine's load average was about 100. They are not explained otherwise. |
| fbdece4 | `spill-deaths`, `spill-full`, `storm-of-three`; `spill-damage` (h) | `deadly-storm` (3), `detours` (5), `slow` (7). `suspended` and `storm` were void: their stopped processes got SIGHUP from outside, when the shell that had started them ended. |
| 9bb13ac | `suspended`, `workers`, `apart`, `frozen`, `cuts`, `pairs`, `three-hosts`; `registry` and `both-away` (i) | `storm` (6), `three-copies` (8), `both-die` (9). Findings 1 and 2 were gone. |
| d348eb6 | 18 of the 19 runs of both passes | `detours` (5). |
| d85a9a7 | `detours` and `slow`, the only two that were run. | |

One start of the storms failed at once, on a stale build. The audit's own mistakes were these.

- (e) When a host's only third dies, that host is cut off, and the judge did not know it.
- (f) A `connect` that spans a cut can give a worker that is already expelled.
- (g) Each handle of a pickle is a ticket call, with its own 5 s.
- (h) A listing shows a value as short of a copy if it is lost to damage, or if its keeper is too slow to answer the listing.
- (i) `workers()` uses no handle, so it may work for a worker that does not yet know that it is expelled. A `ttl` stands still on a stopped node. And the client
  closed the stray worker of (c) under another of its threads.
- (j) The test that doctors a record failed once: the value that it showed as leaked was a killed worker's, whose deadline had not come. It now shows a whole early listing again.

The judge now also passes what the pages have come to state: the rest of finding 1, and findings 6, 8 and 9. Those three were mended later, and their excuses are gone.

## The last passes

All 20 runs, on separate 8-core machines, three at a time. That overloaded them: the load average was about 40.

| at | held | did not |
| --- | --- | --- |
| d85a9a7, with the judge as a second reader had narrowed it | 16; the last two storms' verdicts were not read | `slow`: a slow host was listed as silent, and two puts raised `NotSaved`, which is the second half of finding 7. `detours`: a restarted third took 3.6 s to find. All three were mended. |
| 7b14637 | all 20 | |
| 854c63d, which lacks only [the fix of probes](bugs.md#two-from-the-audit-of-the-second-round) | 18 | "Repaired on time", in one listing each of `slow` and `detours`. |

In `slow`, one listing, 28 s into a cap of 10 Mbit/s, showed the slow host's groups as short. It took 3.6 s, so that host's answer must have missed the 2 s in which it had to start or go on. That is [mended](../decisions/slow-hosts.md#late-is-not-silent), and `slow` has since held twice.
In `detours`, the short groups were kept by a dead host and by one that this death had cut off from all the rest. Nobody could have repaired them, so that alarm was the judge's mistake: the page says that a repair's time starts again after "the other keepers out too".
The judge now excuses a short value only if *every* keeper that the listing names is dead, frozen or cut off, or was too recently for a repair to be due. With one sound keeper it objects as before, and a doctored record shows that.
Neither run lost a value or gave a wrong byte.

## Under full load

The pass `full` has a **crowd** on the same nodes as the recording clients: 1,000 more Python processes, which put 460 values a second of 1 KB to 1 MB, with Zipf owners.
Each value goes to 110 workers, who pass it on about every 20 s until it is 65 s old. One handoff in 250 is fetched. That offers 220,000 handoffs a second on 3.3 million handles.
A dead host takes its share of the handles with it, so the load falls and takes a minute to recover. Each verdict gives the load that there really was.

| the crowd could have been | |
| --- | --- |
| `moorings bench counts` on the same nodes | It ends when one of its workers is expelled, and counts its errors with no times, so none could be matched with a cause. |
| the recording clients, a thousand of them | 50 million handoffs would be 20 GB of record. |
| **a program of the same shape that records selectively** | Every put and fetch is recorded, and judged like any other. Messages between each two workers are numbered, and each ends with a last one to everybody, so a tally, the errors and any number out of turn say all. A run is 200 MB, and is judged in a minute. |

Its first version waited for each put. Between machines the busiest owner then fell a minute behind, and the handles never reached 3 million. It now uses `put_async`.

| run | faults, 16 s apart |
| --- | --- |
| `full-hosts` | The busiest owner's host loses power for 12 s. 21 workers are killed, 21 paused for 27 s and 21 for 35 s, and one leaves. Two keepers are cut from each other for 12 s. A host is paused for 10 s. One is cut off from everything for 38 s, and so expelled. Two keepers die at once, and are restarted. |
| `full-disks-registry` | With 8 GiB of memory in all for about 12 of copies: one disk is full for 30 s. etcd's leader is killed. All of etcd is down for 35 s; is down while a host dies; is emptied and restored. The busiest host's spill files are damaged three times. |

### On separate machines

Each machine is one host, and the first has etcd too. Run this as root on each, with its own rank. Eight machines of 8 cores carry the full load. On four, give `--share 0.5`.

```sh
PYTHONPATH=tests .venv/bin/python -m audit full --records /tmp/audit --secret-file secret \
    --rank 3 --machines 10.0.0.1 10.0.0.2 10.0.0.3 10.0.0.4 10.0.0.5 10.0.0.6 10.0.0.7 10.0.0.8
```

All go through the same plan, meet before and after each fault, and do their own part. A cut is an `ip rule` that sends the nodes' and etcd's ports nowhere, so the machines' own line, on port 7500, is spared.
That line also carries the tickets, and at the end the records, to the first machine, which gives the verdict. Each machine takes the first's clock at the start, and compares again at the end.
Every event is widened by the largest error that this shows, which was 10 to 12 ms.

### Trials

| where | share | handoffs a second under faults | result |
| --- | --- | --- | --- |
| one busy machine, both runs | 0.1 | 18,000 and 20,000 | held |
| four machines, `full-hosts`, with the crowd that waited for its puts | 1 | 117,000; each node's loop had a whole core | **finding 10**. Three puts and a flush also ran out of time during repairs. |
| four machines, both runs | 0.5 | 82,000 and 94,000 | **finding 10** in the first; the second held |
| one 8-core machine, `full-hosts` | 0.2 | 36,000 | held |
| the same, `full-disks-registry` | 0.2, 0.3 | 40,000 and 60,000 | held, once the audit was mended (k, l) |
| the same, `full-hosts`, with twice what the cores can carry | 0.5 | 76,000 | Ticket calls took over 5 s or timed out with no fault near, and messages over 3 s. Nothing was wrong or lost. And (m). |
| four machines, both runs, with finding 10 mended | 0.5 | 82,000 and 94,000 | held; the pass took 10 min 45 s |
| `both-die` and `three-copies`, with the excuses for findings 6, 8 and 9 removed | none | | **finding 11** |
| twelve light runs, after that | none | | held, once the audit was mended (n) |
| the two short runs and `detours`, after 743e61e | | | **finding 12** |
| with that commit taken out: six more light runs, and both full runs on one 8-core machine | 0.25 | 46,000 and 50,000 | held |

The audit's own mistakes were these.

- (k) One listing, 21 s after the damage to a disk, showed one value as short: its copy had just been read, and was being fetched again. Such a value must now be whole in the first listing 5 s later.
- (l) Two puts raised `StoreFull` on a node that was 94% full and had been without the registry for 30 s. The judge knew only a full disk as a cause. It now takes this one too, if the kernel's count shows the node seven eighths full.
  The error blamed the disk's speed, which misleads.
- (m) Two addressed tickets stayed, whose `dumps` had been cancelled just before their node was killed. The pages state that case. The judge had taken the making to end with the cancelled call, and now gives the node the 5 s of a ticket call.
- (n) In `both-away`, a worker connected 30 ms after a cut of 43 s had healed, and was expelled with its node 130 ms later. That is (f) again. The cut now explains this too, but only if the worker is told within 5 s of its end.

### The final pass

This was planned before it began. It is made once, on the frozen code, with the plans, seeds and judge of that commit.

| part | command | where |
| --- | --- | --- |
| the 20 light runs | `make audit` | any machines, with two cores for each run |
| full load on one machine | `make audit AUDIT=full` | 32 cores, with nothing else running |
| full load on several | the command above | eight machines of 8 cores |

It is clean only if all 24 verdicts say `held`. A run that fails is not repeated until the system has been mended. A full run whose mean is under 180,000 handoffs a second counts as a run at that lesser load, and is reported so.

**The first try was not clean.** On 2f3ed73 (1f2f5c9 on the one machine), all four full runs held, at means of 184,000 and 201,000 handoffs a second. But 11 of the 20 light runs failed.
They had run in pairs on new machines of 4 cores, as the table allows, and that figure was wrong: the cores were full throughout, at load averages of up to 115.
Ten failed only on time: calls that took over their 5 or 10 s with no fault to explain it, messages that took over 3 s round a cut, and one late repair. No byte was wrong, and nothing was lost, freed early or leaked.
The eleventh, `storm-of-three`, also showed **a wrong answer** (finding 13), which we mended.

So the whole pass is made again, after that fix. One thing in the plan changes, and it is not the runs or the judge: each light run has a machine of 8 cores to itself.

**The second try,** on 726e867, which has the last change to the system. [The verdicts](../../bench/results/machines/726e867-audit.txt) have every count.

| part | handoffs a second under faults | result |
| --- | --- | --- |
| the 20 light runs | | all held |
| `full-hosts` and `full-disks-registry` on one machine, on 30 of its cores | 184,000 and 200,000 | both held |
| `full-disks-registry` on eight machines | 202,000 | held |
| `full-hosts` on eight machines | 184,000 | **The judge objected, and was wrong twice.** With the corrected judge, the same record holds. |

- (o) A killed worker's successor connected 16 ms after the kill, and each event is widened by the clocks' 12 ms. So the judge took six new processes for the dead ones, and objected that they worked. It now goes by when the connection was made, which is stricter.
- (p) Two values were listed 9 s after their deadline. A worker had begun to load a ticket for them, and was then paused until its expulsion. It held them meanwhile, as promise 3 demands, and no listing that began after that expulsion has them.
  The judge had counted such a load only if its worker was killed. That this worker was the holder is inferred from the times.

A second reader checked both against the record, and narrowed (p) to a ticket's addressees. No run was repeated. The four full records were judged again after that. The light ones had been deleted by then: they had held without (p), and (o) needs separate clocks.
The narrowing also took an older excuse from loads by strangers, so the light runs have not been judged that strictly.

In the full runs about 200 million handoffs arrived once and in order, and about 1.6 million reads gave the right bytes. **Ticket calls on sound hosts took up to 25 s there,** which the pages allow while a group of 1 GB is copied or the registry is out.

## Findings

| | what broke | what became of it |
| --- | --- | --- |
| 1 | **A mere cut lost a value,** in a plain pickle of several handles. Each is a ticket of its own. If the second raised `Unavailable`, the first had been spent, and was collected and freed. The retry raised `HandleExpired`, and the rest leaked. | The load is mended. A `pickle.dumps` that fails half way, or a load that fails for good, still leaks, and the reference says so. |
| 2 | An open `dumps` that had raised `Timeout` stayed for good if its host was then expelled, though the node lived. | Mended. |
| 3 | **`recv(sender=…)` said for good that a live worker was gone,** if it was first asked before its node had heard of that worker's host. | Mended. |
| 4 | From a host that was cut off, `watch` of such a worker blocked for 45 s, and then reported its death. Found while reducing 3. | Mended with 3. |
| 5 | When a host's only third was restarted, some of its messages stayed stuck for over 15 s, or until the cut healed. | Mended, in two steps. |
| 6 | As 2, for an addressed ticket, which stays until its addressees are gone. | Stated as a limit at first, then [mended](../decisions/exceptions.md). |
| 7 | A put of 137 MB that was aimed at a slow consumer stayed with it, and raised `NotSaved` after 10 s. So, once, did one of 11 MB that was not aimed there, which could not be reproduced. | Mended for the first. The second has not come back. |
| 8 | `ValueLost` is not final for a small value: a carried handle can bring its bytes to that host later. | The same. |
| 9 | A cancelled load of an open ticket with a lost value ends the ticket unseen, so the retry raises `HandleExpired`. | The same. |
| 10 | **A repair starved the fetches of the host that it was filling,** for up to 30 s, though a sound keeper had the value. A fetch waited until the repair came to its value. It takes thousands of values in a group, so only the full load showed it. | Mended: a new view had started all of a group's copies at once. |
| 11 | The new wording of "`ValueLost` is final" was too wide. A carried handle that goes into an open ticket, a container or a name is saved again, and what comes out works, though it is not carried. | Stated. The handle that raised never works again. |
| 12 | **A live worker was expelled, with no fault,** when it cancelled the load of an addressed ticket: "wrote garbage". It came with 743e61e, and the short run found it within minutes. | Mended in 26341c1. |
| 13 | **`workers()` left out live workers,** whose host was too overloaded to answer in 6 s. | Mended: it waits for such a host. |

In no run did a fetch give wrong bytes, or a listing lack a value that was held. Apart from finding 1, no value was lost unless all its keepers had died or been damaged.

## What it can't see

- A value of up to 16 KiB may be carried, so an early free of it shows only in a fetch that fails.
- Under load, memory is bounded only loosely. A leaked copy that no listing shows is caught at the end of the run.
- There is no delay or loss of packets, since the kernel here had no `netem`, and no tampering, which `tests/networks/test_security.py` has.
- It has no slow disk, no starved CPU, no racks, no `moorings run`, and no C or Fortran.
- When faults overlap, nearly any wait has a cause. The storms test what is lost, leaked or wrong, and hardly the waits.
- Nothing says where a published object itself is kept, so any double death explains `ValueLost` from a `lookup`.
- Under full load the largest group is about 1 GB, so by the page's 20 MB/s a repair is not due for 40 to 55 s. Late repairs and slow ticket calls could hardly show there. It is [now due in 9.5 s](test-changes.md#the-time-that-the-judges-give-a-repair-bug-2).
- The full runs have no slow link, no suspension, no overlapping faults of hosts, and no two deaths 10 s apart. The crowd's fetches are uniform, and not Zipf.
