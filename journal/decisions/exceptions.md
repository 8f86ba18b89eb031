---
topic: Knowing that it works
summary: "What \"final\" can mean, tickets that nobody got, and what no design can know."
---

# The promises' last exceptions

[The audit](../runs/audit.md) left a few cases that the pages described and the judges excused. Each is either mended here by a rule, or shown to follow from the interface.

## `ValueLost` is final

A handle raised `ValueLost`. A carried handle to the same value then reached its host, and the first handle fetched. A host has one copy of a value whatever the reasons,
and a fetch asked only whether it was there. Reading the code showed three more routes:

- A part of a value is cut from the host's copy by the daemon, which did not ask the protocol at all.
- `dumps` and `loads` raised `ValueLost` on a host that had fetched the value, where the next `fetch` worked.
- A host that expects an aimed put goes on pulling from the node that told it to, which may be a former owner with a spare. We did not reproduce this one.

| option | |
| --- | --- |
| Lost for everyone: a node that sees the group lost refuses its spare too. | It needs no state. But it destroys the last copy of what may be irreplaceable, to turn a right answer into an error. And it is still not the same everywhere: carried handles work, a host may be a view behind, and no view tells of a damaged value. |
| Mark a copy that arrives after the loss. | Each route needs its own mark, and a ticket call is not an arrival. |
| Mark the handle, in the client. | Its neighbour on the same host, or its own `copy.copy` from a moment before, would still come back. |
| Mark the value while somebody on the host holds it. | The table empties. But a load that raises holds nothing, and a worker that drops and is sent the handle again sees it revive. |
| **A node never takes back what it has said.** | One set, written in one place and read in two, whatever route the bytes take. It costs 16 bytes for each such value until the membership ends. |

None was timed: a fetch looks into a set that is nearly always empty.

The other half is not to say it too soon. A ticket call no longer calls a value lost that its host can fetch, since that would now throw the copy away. `publish` still does,
or a lost checkpoint would replace a whole one. So "final" is a fact about a host, and "lost" one about keepers: another host may still have a spare.

A cancelled load of a ticket with a lost value ended that ticket unseen, and the retry found the other values freed and raised `HandleExpired`. `ValueLost` now comes first, so both say the same.

The simulator's oracle had no statement about this. It now has `StaysLost`, which catches the flaw `TakeBackLost`.
Chance alone did that so seldom that other changes to the schedules soon lost it from the first 5,000 seeds, so the option `--relics` now ends a trial with that very case.

## Tickets that nobody got

An addressed `dumps` raised `Timeout`, its host was expelled, and the ticket stayed for as long as its addressee lived. We had excused that by "even if the sender dies".
That was wrong: the sentence is about a ticket that somebody has. The rule is now that **a ticket is in its maker's hands or withdrawn**, and it had three holes.

| the hole | the mend |
| --- | --- |
| Only the client cancelled an addressed ticket, so nobody did if the worker was killed in `dumps` or its host was expelled. | Its node withdraws it, and takes that through an expulsion, as it did for open tickets. |
| The client cancelled only once it had heard that the ticket was made. By then the node might be gone. | It cancels as soon as it gives up. The node reads its workers' requests before any reply from the registry. |
| A worker that was paused in `dumps`, and expelled, got `Expelled` although its ticket had been made. This hit open tickets too. | It gets the ticket. |

Only the first was known. Both oracles had excused an expelled host as they do a dead one, and now demand the withdrawal once it is back. They catch `NoWithdrawal` and `NoWithdrawalOnReturn`.

What is left no design can remove. There is an instant at which the ticket is in force and its maker has not been told. To the other hosts, a death then looks just like a death after the bytes were sent,
when the ticket must stay. Another round of messages only moves that instant.

## Plain pickles

Each handle in a plain pickle is an open ticket, made when the pickler asks the handle for its bytes.

A load that met a lost value raised, and left the later tickets unspent. It now gives a handle whose fetch raises. A load that fails for a reason of its own leaves the bytes with the caller,
but `cancel` did not understand them. It now reads a pickle's strings, without running it, and ends each that is a ticket.

A `pickle.dumps` that fails on a later object leaves its earlier tickets. We looked for a safe way to cancel them, and built none of these:

| option | why not |
| --- | --- |
| Cancel the earlier tickets when a later handle fails. | A `Pickler` keeps its memory from one `dump` to the next, so they may have been sent. Most failures are not a handle's, anyway. |
| Leave an object in the pickler's memory, and cancel if it dies while an exception is on its way. | The exception may be about something else, long after a good `dump`. |
| The same, only if the caller is still at the instruction that made the ticket. | It would catch `pickle.dumps`. But `list(map(Pickler(pipe).dump, objects))` looks the same after its first object has been sent, and it rests on the order in which CPython frees things. |
| Give a plain pickle a time limit, or end it with its maker. | The interface says that it lasts until its first load. |

Each can free a value early, to save memory that an operator can see and free. So such a ticket counts as one whose bytes were thrown away, which is all that a handle can know.
`test_what_a_failed_pickler_has_written_is_still_its_readers_to_load_or_cancel` holds us to that.

## Two misses that stay

Both break promise 5, on one host, until a process resumes or ends: [a killed node's memory beside a paused worker](../runs/bugs.md#a-killed-nodes-memory-and-a-forked-child), and
[a fetch of a paused worker that has over 8,000 pins](paused-workers.md#what-stays). The first needs a process that outlives the node and knows the pins. The second needs the worker to announce
each pin that has no slot. A mistake in either turns an array into other bytes.

## An expulsion, and then a death

With no room for a repair, a ticket call makes the owner drop an expelled keeper. If the owner then dies, the group is lost, although the other host still had the bytes.
That is within the statement that the simulator checks: an expulsion left the group short, and its only in-sync keeper died. The dropped host can't take over, since it would bring back
tickets that have ended and lack those made since. The alternative is for every ticket call in a cluster of two to wait for as long as one host is away.
