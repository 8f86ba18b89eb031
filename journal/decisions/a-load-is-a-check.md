---
topic: The client's rules
summary: "A cancel in place of spending and reopening, and a default deadline."
---

# A load is a check, and then a cancel

**The problem.** The node spent a ticket before the program had its object, since only the node could. An interrupted or killed loader then had to give it back. That took two rounds to spend
and a third to reopen, entries that were spent but kept, a table of unsettled loads, and notes in shared memory for a worker that died with its ring full. The notes could overflow (bug 1105).

**The choice.** The node only lists the loader and checks the values, as for a reusable ticket. The worker decodes, waits for room in its ring, writes an ordinary cancel, and returns.
An addressee cancels its share. A load that does not return has done nothing, so there is nothing to take back.

| µs, in three pairs of runs at a load average of 70 on 32 cores | before | after |
| --- | --- | --- |
| `worker.loads` of an open ticket, on another host | 364, 131, 171 | 69, 75, 64 |
| `pickle.loads` of a handle | 512, 185, 253 | 96, 96, 86 |

A load also no longer waits for a silent backup. In return, `moorings ls` can show a ticket for a moment after its load. The promise checker allows 5 s, or longer if a fault could hold the cancel up.
Its first allowance covered any fault on any host, and one of its own tests showed that this excused a ticket that came back 45 s later.

## What the plain rule missed

- **A cancel that finds its group down** failed at once and did nothing. If both keepers left between the check and the cancel, and the loader then exited, the ticket stayed for good.
  A separate call for loads would have been a second path to check. So every cancel of an open ticket now stays with the node until the group returns, though it reports `Unavailable`.
- **A cancel longer than the ring,** of over 1,024 handles, can't be written at once. It waits to be next in line, and the load then waits up to a second for it to pass through.
  If the node is stopped for that second and the process is killed too, the ticket stays.
- **An event loop can't wait** for room once the object is decoded, since no Python runs on a call's stack. So that rare wait is a second call. Its traceback at first kept the object's handles alive.

## Lost tickets

Bytes that are lost look like bytes on their way ([bug 96](../bugs/096-node-dies-in-ticket-call.md), [bug 97](../bugs/097-failed-pickle-leaks.md)), so no rule can end just those. They are a limit, and not fixed.
`--ticket-ttl` gives open and addressed tickets a default deadline. It is off, since it also ends a ticket that is merely late, such as a task in a long queue. Reusable tickets end with their makers, and get none.

## The checks

In the model the cancel is a step that the worker owes, so the search tries everything between the check and the cancel, the worker's exit included. The oracles became stricter: a load that is under way
no longer excuses a missing entry. One planted flaw, `NoEpoch`, was no longer caught within its bounds, since it had needed the second round. A check that also makes the ticket catches it in 2,580 states.

19,000 fresh seeds passed, in nine mixes of options. The new schedules made two of the simulator's fixed seeds fail, over damaged copies and not tickets. Both looked like a check that was known to be too strict, but one was
[a promotion that could still have been taken back](../runs/suspicions.md#in-seed-100842-a-newcomer-whose-copy-has-just-gone-bad-replaces-a-good-keeper).

## A stand-in that outlived its cluster

A test that counts workers failed once, with one too many, and passed 120 times alone. I first suspected that a killed worker had gone unnoticed, but its values had been freed.
A stand-in that is let go of keeps trying to spend its ticket. If its cluster had ended and the process joined another, it started a pools' worker there, which stayed.
Plain pickles now give stand-ins too, which made that likelier. None is started in another cluster.

## The rules in detail

[The manual](../../docs/internals/tickets.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

- A load that finds a value freed raises `HandleExpired`. One that finds a value lost raises `ValueLost`, which comes first, unless the value is
  only in a nest or this host can fetch it. Either way the ticket can never be loaded, so its node ends it.
- A node repeats an `End` until it is answered, though its worker goes, the group is down, or the host is expelled and returns. If the node dies first, another worker of the same process repeats the cancel.
- Saying that a value is gone waits for the followers, since one may have taken over and still have it. A yes that changes nothing
  waits only until the keepers have the inventory, since before that one may have obeyed an earlier owner's `Free`.
  It does not wait at all for a value of an edition that the owner's table still has: whoever ends that speaks in a view that no earlier owner acts in.
- The save of an open or published ticket is answered only when `copies` keepers can read each of its values, or all that there are hosts for, and at least two.
  Once every other host has been found full, an open one does with the keepers that are left, and is refused if that is one.

## The corners

These are too fine for the manual.

A container's ticket needs the keepers of every value in its nest. But a value in there that is lost fails only its own fetch.

Loading a spent ticket gives a valid handle
or `HandleExpired`, or the error of promise 1 if the value has no keeper left. A load that times out, is interrupted or raises `Unavailable` can be tried again, and by any worker if the ticket is open.
A load raises `ValueLost` only for a ticket's one handle. That ends an open ticket, and a retry raises it again. Among several, a lost value fails only its own fetch.
A ticket whose handles are all carried holds nothing, and can be loaded even after it has ended. So may any ticket that ended just before a recovery that lost entries.
With backups on, a lone host refuses to make an open ticket, with `NotSaved`. So does one whose only peers have been drained.

| what went wrong | the ticket |
| --- | --- |
| `dumps` raised, or its worker was closed or killed while it waited. | Is withdrawn. If its host has been expelled, it does that when it returns. |
| Its maker's node died or stays away, or its maker ended just as `dumps` was answered. | Is withdrawn if the process lives on, as soon as it has another worker. Otherwise it may go on holding each value whose owner had answered before that node was expelled. No other host can tell that from a maker that had the bytes and sent them, whose ticket must stay. |
| A load did not return. | Has not been loaded, so what is left of it holds until a load or `cancel`. A load [cancels it last of all](../../docs/reference/api.md#tickets). A worker that is paused in a load may hold its handles already, until it drops them or is expelled. |
| A plain `pickle.loads` failed on something else in the pickle. | Those that it had not reached are unloaded. `worker.cancel(data)` ends them. |
| A plain `pickle.dumps` failed on something else in the object. | Those that it had made are in force, as if their bytes had been thrown away. A pickler tells a handle neither that it has failed nor what it has already sent. `worker.dumps` has no such case. |

In a plain pickle each handle is a ticket of its own, which is spent as it is loaded. If that handle is collected before any use or `drop`, its value is held
for 3 s more, so an interrupted `pickle.loads` can be tried again at once. If its node or keepers are away, you get a stand-in, which loads when it is first used.
That use may raise `Unavailable`, and can be tried again. A lost value in a pickle fails only its own fetch. `moorings ls` may show any ticket for a moment after its load.
