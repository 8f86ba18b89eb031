---
topic: Knowing that it works
summary: "Judging the promises from what real workers saw."
---

# Checking the promises from outside

**The problem.** The simulator and the model share the protocol's code and its author's idea of
what can happen. The promises are about real processes, sockets and pages. So `moorings check` was
written from the promises and the public interface alone, without reading the implementation, and
most of it before there was a node to run. docs/promises.md says what it does; this says why.

## What there was to check

- The five promises, and that every error or expulsion has a cause.
- Workers: a crash frees; 29 s paused or minutes with the GIL loses nothing; after 33 s every old
  handle fails at once and for good, while fetched arrays stay right and writes reach no other value.
- Hosts: fetches and puts don't wait for an expulsion; new backups; a double loss is an error and
  not a hang; joining; restarting empty; draining; a minute without the registry.
- Partitions: one-way and partial; two expelled hosts of which one returns; one host alone with the
  registry.
- The interface: messages once and in order, and after their sender exits; `flush`; each kind of
  ticket, with `cancel`, `ttl`, second loads and strangers; nested handles; `fetch_rows`; drafts;
  `put_async`; ids that are never reused; a name for one worker at a time.

Left to [other tests](../runs/audit.md): a registry that is emptied or restored from old data, etcd's leader election,
security, and a store that is full.

## Choices

**Record first, judge later.** A worker can't know whether its error had a cause, so it only writes
down what it saw. That paid at once: several rules were wrong (below), and the corrected judge could
be tried on the same records in seconds, with no new run to get lucky in.

**Summarise relays.** At 200,000 handoffs a second, half an hour is 360 million hops. Instead each
message has a number for its pair of workers, the receiver checks the order on the spot, and the two
ends record their counts. A relay is recorded when it starts, when it lands, and every 2 s. 100 s at
1,000 workers and 460 puts a second made 695,000 events and 49 MB, judged in 2.7 s and 138 MB.

**Two views of memory.** The operating system's count alone is too blunt under load: the promise
allows a pool of a tenth of each node, and 15 s of all traffic. With `DeadWorkerHolds` it showed the
leak only once the load had stopped, 74 s after the first deadline that `moorings ls` showed to be
missed. But `ls` alone would take the system's word for it. So the judge uses both. The listings
also name each value's keepers, so that a silent host excuses only the values that it has to do with.

**One episode at a time.** With faults at random, some host is nearly always in trouble, and almost
any error has an excuse. So each episode is followed by the time in which the cluster owes a full
recovery, and workers are hit only on hosts that are well. Delay runs throughout, as it excuses
nothing. The cost is that overlapping host faults come only in the pairs that the episodes name.
The simulator covers the rest.

**A timeout of 10 s on nearly every call.** With none, a fetch that quietly waited 30 s for an
expulsion would pass.

## The broken builds

90 s of load each, 6 nodes and 24 workers, first attempt.

| flaw | promise | violations of it | the first sign |
| --- | --- | --- | --- |
| `SavedWithoutBackup` | 1 | 9, from 3 hosts lost | `ValueLost` for the 32 MB put just before the kill |
| `ReusePinned` | 2 | 1,067 | a kept array had another value's words |
| `NoHoldInTransit` | 3 | 614 | `ValueLost` with no host lost |
| `CoverOnArrival` | 3 | 232 | the same |
| `NeverExpel` | 4 | 1 | a worker carried on after 33 s |
| `DeadWorkerHolds` | 5 | 88 | values listed 113 s after their holder died |

## What it found in the real build

1. A freed value came back into `moorings ls` for a moment whenever someone loaded a dead ticket
   for it: 10 times in the first four runs. It had no bytes, and the load rightly failed.
2. A send to a live worker's name raised `PeerGone` when the name could not be looked up in time:
   during an outage of the registry, and 286 times with no fault at 1,000 workers on a busy machine.
3. A held value lost the value nested in it. Both of the outer value's hosts were cut off and
   expelled, and the inner one was freed on a healthy host. One host came back, the outer value was
   readable again, and the handle inside gave `ValueLost`. It showed only after the two hosts were
   made to return at different times and the load to retry a failed fetch (seed 33 of
   `--hosts 5 --workers 30 --seconds 215 --puts 100`, with `isolate-two` and every worker fault).
4. While one host alone could reach the registry, it and the rest stopped working with each other,
   soon after an expelled host had rejoined. Puts failed, and memory took up to 37 s to come back.
5. With two of five hosts cut off at once, every put on a third failed until they were expelled,
   although two more were well (seed 35 of the same run, with `isolate-two,crash,leave,delay`).

None of these was excused in the check.

It also showed a cost that nobody had written down. 30 s into an outage of the registry, every call
waits, local fetches too, and connecting with a name waits from the start. Nothing is lost.

## Where the check was wrong

- It held `pickle.loads`, `pickle.dumps` and the future of a `put_async` to a timeout that they had
  never been given. They now have the 45 s of a call without one. A pickle may also wait for as long
  as its own host is cut off, since only fetches and puts promise to give up.
- It counted a `Timeout` of 0.5 s on a name as an error, though no promise is that quick. The send is
  now tried again with the usual 10 s. A false `PeerGone` still counts at 0.5 s.
- It let a ticket wait only when the caller's host was cut off from another. A ticket is saved at
  the backup too, so it also waits when the owner is.
- It took "loses nothing and expels nobody" to mean that calls go on through an outage of the
  registry. The promises say that a silent registry can't be told from a partition. An outage now
  explains a wait after 25 s, and still no expulsion, loss or late memory.
- It was too lenient twice. A call with no timeout could wait 45 s with no cause, and now needs one
  after 10 s. And a worker that connected just after its host came back could have
  been expelled at any later time without blame. A threat now ends when the worker is seen to outlive it.
- On [separate machines](../runs/separate-machines.md) it blamed 69 values that were rightly held. It ordered
  nested values by their birth, which two clocks a few milliseconds apart can reverse, and now orders
  them by depth. And a worker that lost its host while it held the GIL left no trace of that spell, so
  the relays in its mailbox seemed to have no holder. The start of a spell is now recorded.

## Reaching the full load

**The problem.** The first 30 minutes reached 41,500 messages a second and thousands of handles, where
Tidewater has 200,000 and 3 million. Every handoff was a relay's hop, which wakes a worker, two nodes and a proxy
for one message. And a relay makes one hop at a time and lasts at most 20 s, so delay and silence cap its rate,
whatever is asked for.

**What was tried.** The first guess was the Python proxies. At a fifth of the full size they took 0.7 of 3.5 cores,
and giving them one reused buffer gained nothing (0.95 of 4.3 cores, on a busy machine), so they are as they were.
The cost lay in the shape of the load: at Tidewater a handle lies idle for 15 s between handoffs.

**The crowd.** So the old load stays whole, and a second runs beside it. A value gets about 100 handles, which wander
for 65 s. Each handoff is one message with one handle, numbered in the same sequence as the sender's other messages.
A worker forwards what is due four times a second, and once a second records the handles that it has ended. The judge counts
them: too many is a violation, and if all are there, the value's deadline is exact. If some are missing, it waits
only for workers that were lost in the value's lifetime. One handle outlasts the rest by 2 to 8 s, and is then fetched.

| broken build, 6 nodes, 130 s | violations by the crowd's values | by the others |
| --- | --- | --- |
| `DeadWorkerHolds` | 963 still listed | 59 still listed |
| `NoHoldInTransit` | no early free; 118 still listed | 462 `ValueLost` |

So the crowd brings scale and finds leaks, and does not replace the relays.

Two runs had 1,000 workers and 60 nodes, while other work kept the rest of the machine busy. Crashes take handles with them, so
one must ask for about a tenth more than is wanted.

| asked for: relay hops, forwards, handles | load | forwards in the best 10 s | handles at most | cores | record | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000, 190,000, 3 million | 110 s | 174,000 a second | 2.7 million | 13.6 | 166 MB | clean |
| 50,000, 200,000, 3.2 million | 115 s, on `012ccdb` | 180,000 a second | 2.8 million | 15.9 | 178 MB | one freed value was listed again as its expelled owner returned |

That value's [cause](../runs/bugs.md#a-returning-host-revived-a-freed-value-for-a-moment) was mended, and [30 minutes at this load](../runs/audit.md#the-30-minutes) were then clean.

The first record, repeated 21 times with new names, is 3.4 GB with 322 million messages. It was judged in 265 s and 7.8 GB,
and in 175 s once the handles' ends were looked up in a table.

## Closing the judge's gaps

- **A receiver that had gone excused every later failed flush.** Now it explains one, and another only after a new send
  to it. The error doesn't name the receiver, so the judge matches failures to receivers. The load flushes again at once.
- **Two absent hosts excused `HandleExpired`.** Now nothing but the ticket's own end does. The load also tries a failed
  load again, lets tickets lie for up to 120 s in place of 40, and puts nests in a quarter of them. Its first
  run then showed the container that did not come back when only an open ticket held it.
- **A host that had once held a container excused its contents' lateness** for good. Now they wait only for the
  container's own deadline. Judged again, the first 30 minutes have three late values, and not two.
- **One rule is more lenient.** A worker that is paused in the middle of a load counts as a holder until the call ends or it
  is expelled. It may have been given its handle without knowing it. Three values were blamed for that in one run.

Trying loads again found a new bug: a load of an open ticket that timed out spent it all the same, so that the value was freed
although nobody had loaded it. That too is [mended](../runs/bugs.md#a-load-that-timed-out-lost-its-value).
