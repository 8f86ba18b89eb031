---
topic: The client's rules
summary: "Four faults that a second reading found, and what held."
---

# Reading the client

The client was rebuilt on its eight rules, and then read by a model that had not written it. It read the client's handles, bodies, tickets and nests, the Python package with its Dask and MPI
adapters, and the tickets of C and Fortran. Of the node it read only how deliveries are counted, so loads and long bodies were tried there from outside. Each suspicion was tried on real processes.

## Four faults

| bug | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 1750, an early free | A container that had been fetched, submitted to Dask and dropped raised `HandleExpired` in its task. So did one in a dataset or a shuffle. | The adapter held nothing for a carried handle, since its ticket has the bytes. But a container's nest is still in the store. | The adapter asks whether a node holds anything for the handle. | `with_dask/test_side_paths.py` |
| 1751, slow | 1,000 tasks that each named one fetched grid of 8 KiB took 2.9 ms to send, and a ticket of 100 had 821 KB. | The bytes were written and counted for each handle. So a worker that had only fetched could have to put again. | They go once for each value. Readers already shared them by id, so the format is the same. | `handoffs/test_carried_values.py` |
| 1752, a hang | Two ranks each called `team.send` with a fetched array of 8 KB, and then `recv`. Neither returned. The guide says that a send does not wait for its receiver. | The ticket had the bytes in it, and was past what Open MPI buffers. | A blocking send, in Python or Fortran, makes a short ticket: it puts carried values again, as every ticket once did. | `test_mpi.py` |
| 1753, wrong answers | `np.array_equal` said False of a list of handles to arrays of no dimensions, and of two lists of handles to equal numbers. `handle == list(array)` was False for rows or truths. | NumPy hides its own error, or compares the handles. Our `==` did not count NumPy's objects in a list as elements. | Each raises `TypeError`, which says to fetch. | `test_numpy.py` |

Two other ways to mend 1752 were turned down. An `Isend` in place of the send would leave the receiver waiting until the sender next calls MPI.
To make every addressed ticket short would also mend a program's own `MPI_Send`, but cost a put in each collective, where nothing is gained. Such a program asks for a short ticket itself.

## Two waits that no test reached

Since carried handles need no backup, nothing tested the wait of a Dask task whose exception has a handle, or the error that puts off a spill. They are not dead.
Absent keepers don't reach them, but the death of the Dask worker's own node does: after its restart, the worker takes hold of its results again. `with_dask/test_attaching.py` has both.

## What held

- A carried handle in a message, each kind of ticket, a container, a name, a pool (forked and spawned), Dask (processes and threads) and asyncio. A forked child gets `BadHandle`.
- Parts of a carried draft, masked array and empty value.
- 90 carried containers, past the budget, through a container, a message and a name: all their nests stayed, and were then freed.
- Sends and tickets while another thread was carrying their handles, 60 times.
- An expelled worker's carried handle, in eight uses, through its old worker and a new one: `Expelled` each time.
- Three workers racing to load each of 300 open tickets, with nothing left afterwards.
- 300 plain pickles loaded under alarms, of which 84 landed, and retried: every value was right, and the last was freed 3.3 s later.
- Handles to `0`, `False` and an array of one element as Dask's arguments, results, scattered data, queue items and variables, and in pandas columns. Nothing there asked for their truth.
- A notebook's dataclass, enumeration and named tuple, there and back, changed, and defined again.
- Neither example has changed since 358d5260, and of the samples in the guides to the client only the short ticket above has.

## What is left

- Two carried values of 16 KiB make a long body. On a busy machine a message took 650 µs with two or four, 98 µs with one, and 68 µs with four listed handles.
  `recv_many` returns such messages one at a time. Polling with `timeout=0` missed none of 200 that had arrived.
- `handle != handle`, the idiom for NaN, is False, as handles are compared by identity.
- xarray's `identical` raises for a handle among the attributes.
- `np.array_equal` still says False of a lazy xarray variable that can't be read, and may of a list that mixes numbers with handles to single truths or texts.
