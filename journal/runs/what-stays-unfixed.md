---
topic: Languages and tools
summary: "Each attempt to break their arguments."
---

# Nine bugs that seemed beyond a fix

Three others that had been given up turned out to have fixes: [856](../bugs/856-a-handle-to-a-numpy-scalar-is-true.md), [421](../bugs/421-list-of-scalar-handles.md) and
[3903](../bugs/3903-a-pickle-that-cannot-be-loaded-is-confirmed.md). Each argument had a premise that was only a choice. So we looked for such a premise in these nine. A change counted as a fix only if it gave no program that is right today a loss,
a leak or a wrong answer. None did. Each part says whether its attempt was run or only reasoned.

## 58: a pickle that an object has cached

The argument was that the put sees only bytes. That is so, but **the fetch sees the handle**, as the inner load happens inside ours.

| attempt | result |
| --- | --- |
| A fetch leaves such a ticket open. | Run, with a patch that made a new ticket for each that a fetch spent. The second fetch was right. But once the container had been dropped the value stayed, for good. A program that fetches such an object once is right today, and would fill its store. A save of the container would still lack the value. |
| The fetch raises, and spends nothing. | Reasoned. The put has been confirmed by then, so the object could never be read, and the value would stay too. |
| The put looks for `load_handle` in its pickle. | Run. It is not there in the test's object, which compresses its state. It is there in `put({"job": pickle.dumps(handle)})`, which is sound. |
| Remember each object whose `__getstate__` has pickled a handle, and refuse it later. | Reasoned. It would pass the test, and miss an object that pickles in `__init__`, or that came from another process. That fixes the test and not the bug. |

To hold the value for just as long as the container, its handle must be known at the put. **It stands.**

## 317: a plain load that is interrupted

A retry needs the value for as long as the program has the pickle. So we looked for a way to tie the hold to the life of those bytes. But `pickle.loads` gives a reducer only its own arguments, which are copies, and the bytes may be in a file.
To keep each value whose handle is collected during an exception leaks it whenever the bytes came from a pipe. A longer wait than 3 s only moves the edge, and takes more memory. All that was reasoned. **It stands,** and `worker.loads` has no such gap.

## 332: a signal as an indirect call returns

Python looks for signals after the call has returned and before the result is stored, so no code of ours is running. An unread message could go back to its queue when it is freed. That was [built and removed](../decisions/a-call-takes-effect-last.md): it needs tracing to tell
that from a message that the program ignores, and it does nothing for `send`. We ran the same scene with no Moorings. Of 2,000 alarms in a loop of `partial(queue.SimpleQueue().get)`, 895 lost an item. **It stands.**

## 1023: two versions of a class that travels by value

Earlier attempts compared a class with its *copy*, and equal classes need not pickle alike. The premise to break was that the receiver must compare. The sender could compare its class with what it last sent, which is the same object in the same process, and number its versions.
But then any change makes a version, and `Model.count += 1` or a cache in the class is a change. Two instances that the sender calls equal would arrive unequal, and fail `isinstance`. To refuse the load that changes a class with live instances
stops the same programs. Nothing tells `Model.dt = 60` from a counter. That was reasoned. **It stands.**

## 3821 and 3962: writes to a read-only array

SciPy, and `np.add.at`, write without looking at the flag. Only pages that can be written avoid the crash, so we measured a private mapping for every fetch, by `writable=True`. These are the median µs of CPU to fetch a local value and sum it, of 200, in one run on a busy machine.

| | 64 KiB | 1 MiB | 16 MiB |
| --- | --- | --- | --- |
| shared, as today | 21 | 74 | 1,422 |
| private | 44 | 127 | 1,327 |

So it would double the cost of the commonest fetch. And on a private mapping that was marked read-only, `np.add.at` changed an element from 1 to 2 with no error: the crash becomes an array that differs from its value.
One private mapping of the whole store would cost nothing for each fetch, but a written page would then hide every later value in that place. A handler for the fault could copy just that page, but Moorings installs none, and the array would differ as before.
**They stand.** No stored value is harmed, and a read-only `np.memmap` crashes in the same way.

## 3729 and 3902: the order of a row

We compared three of [the pairs that need opposite orders](../decisions/order-of-a-row.md) again, on NumPy 2.4: `col[:2, ::2]`, `row.T[:0]` and `col[:1, :0]`, each with its twin. Shape, strides, flags, address, base and pickle were all equal.
The premise to break was that the put must choose. It could mark the order as unknown, and let only Fortran refuse it, since Python gets the same array either way. But the twin of the first is a column of `arange(50).reshape(2, 25, order="F")`, which is plain use, and
Fortran reads it rightly today. **They stand.** `part.copy(order="F")` or `"C"` gave the order that it names for the part that has elements. A copy of an empty part was in C order either way.

## 912: two hosts behind one firewall

What is left is that such hosts count as backups. The question was whether a value can still be lost by that. A put is confirmed only once its backup has the bytes, so both copies are real, and repairs keep to their own side.
We ran the tests in which keepers die beside a wall again, once each: the three cases of `test_two_hosts_can_die_10_s_apart_beside_a_wall`, and the two with jammed links. They passed. A value whose keepers are both behind the wall is out of reach until the wall goes, as in any partition.
To stop counting them, a rule must choose a side, and [each such rule](../bugs/912-two-walled-hosts.md) emptied a rack or refused the other side's puts. **It stands, as a wait and not as a loss.**
