---
topic: The client's rules
summary: "Order in place of undoing, and what that gives up."
---

# A call takes effect last

**The problem.** Moorings promised that any interrupted call is undone. Python raises a signal's exception as a call returns, and throws the result away, so
the promise needed a way to see how a call ends from inside it. That took a trace function, an audit hook on `find_class`, a C handler that held signals back,
and a walk of tracebacks to tell a handler's exception from a body's. Bugs [317](../bugs/317-interrupted-after-an-inner-pickle.md) and
[332](../bugs/332-signal-in-the-last-step.md) stayed open through four series of fixes, and every program paid, even for pickles with no handle in them.

**The choice.** A call waits, encodes and decodes, looks for signals, and then has its one effect. A signal after that is the caller's, as with `socket.send`.
Nothing is undone, so nothing has to be watched. With [the refusal of inner pickles](never-inside-bytes.md), it removed 2,300 lines from the extension and the package.

| µs, in three pairs of runs at a load average of 70 on 32 cores | before | after |
| --- | --- | --- |
| `send` of one handle | 7.0, 7.7, 7.3 | 3.6, 2.4, 2.6 |
| `recv` | 6.4, 6.4, 6.6 | 2.1, 2.0, 2.0 |
| an unrelated `pickle.loads` with two classes, which takes 2 to 3 before the import | 19.6, 19.3, 18.4 | 2.2, 3.1, 2.1 |

The later build also has [the shorter load](a-load-is-a-check.md), and carried bytes in the handle.

**What it gives up.** An alarm was set to ring 1 to 80 µs into each of 3,000 calls of `recv`. The message was left in 2,638, and returned in 338. In 24 it was taken and the
caller got the exception instead. So an alarm is no way to time a call out, and `timeout=` is. An MPI rank that is interrupted as it enters a collective now misses it.

## A handler's exception while a body is decoded

A body that can't be unpickled is discarded, and a handler may raise any class. So the two must be told apart, without asking where the exception came from.

| option | verdict |
| --- | --- |
| Go by the class: only `KeyboardInterrupt` and the like interrupt. | The first trial did. A handler that raises its own `Exception` then loses the message as `BadMessage`. |
| Keep a bad message until it has failed two calls. | Each bad message would be reported twice. |
| Decode once more. If that works, put the message back and raise the first exception. | Chosen. None of the 3,000 alarms above gave `BadMessage`. |

A bad body's code now runs twice, and a handler that raises the same class in both tries is still mistaken. A first test did just that by accident, with a body that signalled whenever it was decoded.

Encoding had the same trap in two places. The fast encoder took any exception for "use pickle", and now passes on those of the steps that run Python. Setting a masked array's
fill value ignored a `TypeError`, which NumPy also makes of a handler's `ValueError`, so the array would have had the wrong one. It is now set with nothing to catch.
A handler's `TypeError` during pickling is still taken for a body that needs cloudpickle: the call succeeds, and the exception is lost.

## Plain pickles

Each handle in one is a ticket, and nothing tells it when the unpickler ends. So its load is final at once.

- A handle that is collected unused keeps its hold for 3 s, so an immediate retry works. Freed pages stay warm for 9 s, and memory must be back in 15.
- A handle that was used lets go at once. If all lingered, a pool would keep 3 s of its throughput.
- Raising `Unavailable` half way would strand the handles before it. So that load gives the pools' stand-in. At first it loaded into the pools' hidden worker,
  as theirs do. Porting the promise checker showed that programs look at `holder`, so it loads into the program's own.

## The rows that went

| bugs | outcome |
| --- | --- |
| 317 and 332, late frees | Fixed: nothing waits for the end of an outer call. |
| 317, the early free | A retry within 3 s works, with any unpickler. A later one raises `HandleExpired`, which is a narrower contract. |
| 332, sent twice; 1400, 1553, 1554 | Not fixed. They are the contract now, and each change is safe to repeat. |
