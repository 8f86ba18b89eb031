---
topic: The exchange, and scale
summary: "Four bugs, what held, what `dumps` and `publish` now cost, and a verdict on each changed test."
---

# Safe mail, checked by an outsider

A model that had not written [the rule](../decisions/safe-mail.md) read it, tried it on real nodes, and compared each changed test and judge with its old version.

## What broke

| bug | in short |
| --- | --- |
| [5331](../bugs/5331-a-deputy-leaves-with-the-last-copy.md) | A drain or a stop of a deputy lost the safe mail of a dead host. |
| [5332](../bugs/5332-a-short-pause-strands-a-long-send.md) | A short pause left a long send waiting in a put that had no room. |
| [5333](../bugs/5333-a-forked-child-ends-before-its-mail-is-safe.md) | The end of a forked `multiprocessing` child did not wait for its mail. |
| [5334](../bugs/5334-dumps-with-no-time-fails-after-a-send.md) | `dumps(timeout=0)` failed after any send. |

The simulator could not have found the first. It does not play a stop's wait for mail, and its judge excuses any deputy that is gone.

## What held

Each of these ran once or twice, on four cores of a busy machine.

- Eighty short, long and future-bearing messages with handles went to a host that was paused twice. Their deputy was restarted, drained or paused, and their own host was killed just after a `publish`.
  All came once and in order, with their values, and all was freed. A drained deputy that is killed delays that until it is expelled.
- Six asyncio workers in a ring each sent 5 MB to both neighbours and to itself before receiving. No wait for a paused host held the event loop for over 13 ms, and `close` made the mail safe.
- As many unread bodies fit before `send` blocks as on the release: 34 of 1 MiB, 10 of 4, 6 of 10 and 4 of 20.
- `close` with mail for a paused or dead host takes 0.5 s, among two hosts or three. It took none.

| just after a send to another host, median µs | the release | now |
| --- | --- | --- |
| `dumps` with no handle | 3 | 177 |
| `dumps` of a handle, to one worker | 123 to 134 | 425 |
| `publish` | 1,640 to 2,038 | 2,524 |

Dask and Fortran were only read. A Dask worker sends on its event loop and makes tickets, so a silent scheduler's host can now cost each such ticket half a second.

## The changed tests and judges

| change | verdict |
| --- | --- |
| `moorings check`: a void handle from a lost host | Too wide. It also excused a flushed message, whose loss had been a violation. It no longer does. |
| The audit: the same | Too wide. Any short pause of the sender's host excused it, flushed or not. It now needs a sender that may be gone, and no flush. |
| `test_waiting_for_room.py` | A trace in the node showed which tests reach the loan. Only `test_fetches_do_not_take_all_the_room_that_a_message_waits_for` passed by it. It now uses up the loan first, and its body was seen to wait. Its send, and that of the test of puts, are in threads, so the 10 s cover the wait again. |
| The simulator's void handle | Sound: the host must be lost, and the outcome not promised. |
| The simulator's `Down`, `PeerGone` and `NoBackup` | Wide, since any recent fault excuses them. But they only send a client another way, and the promise after 3 s does not depend on them. |
| A wrap may wait with one copy, and the model's `PeerGone` | Both follow from the rule. The model has lost its excuse for bodies, so it is stricter. |
| Tests that moved to `messages/test_delivery_under_faults.py` and `messages/test_delivery_under_faults.py` | The same limits and demands, or stricter. |
| Sends in threads, and stuck mail for a paused host in place of a full one | The old scenes can't be set up any more. The demands are unchanged. |
| `leaving/test_drains.py` | Weaker in effect: no mail is held up in it any more. `handoffs/test_carried_values.py` still has a drain that waits. |
| 3895's expected failure, the three flushes before `dumps`, and the protocol's tests of links and traps | As strict, for what the rule now promises. |
| The message that a socket has taken whole, in `test_detours.py` | The same message and limit, on the same connection. It was not tried against its old bug. |

Neither `moorings check` nor the audit demands a safe message that was not flushed. Only the simulator and the scenes do.
