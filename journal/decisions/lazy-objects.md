---
topic: Languages and tools
summary: "Lazy objects, buffers, and pickles that no reader can load."
---

# A stored object does not depend on a file

**The problem.** `put(xr.open_dataset(path))` stored the path ([bug 5001](../bugs/5001-an-opened-file-is-put-without-its-numbers.md)). The handle's numbers changed when the model wrote its next
step, and a confirmed save had none. The guide warned of it, but a warning does not make a value immutable. Dask's arrays, and Zarr's arrays and groups, pickle in the same way.
`np.memmap` was already read. h5py and netCDF4 refuse to be pickled.

| option | verdict |
| --- | --- |
| Refuse everything that is lazy. | The least code, and it never reads a terabyte by surprise. But `put(opened)` plainly means the numbers, and programs that send a lazy dataset to a worker beside the same file are right today. |
| Read everything into NumPy's arrays. | `fetch().compute()` would break for Dask. Worse, programs send an array of Zarr's to workers so that each writes its region. They would write to a copy, in silence. |
| Copy Zarr's chunks to a read-only store in memory. | Not built. It needs Zarr's asynchronous interface, which differs between its versions. |
| Read what can come back as its own type, and refuse the rest. | Chosen. |

The rule is in the pickler, so it holds at any depth, and in messages, tickets and names. No pickle names a new function of ours: a variable is reduced as xarray would reduce its loaded copy, and
Dask's array as one from `from_array`.

## What was easy to miss

- **`persist` looked like the general way** to read any collection of Dask's. But it keeps the keys. Two puts of `from_zarr(path)`, at different steps, would be one array to Dask, and their difference zero. So the
  array gets a new name. A data frame has no such exact way back, and is refused.
- **A dataset that has been loaded still has its file,** in the method that closes it. For Zarr that holds the group, so `put(dataset.load())` would have been refused. That method is left out.
- **Some recipes are sound.** `moorings.xarray.store` and a global array's `to_dask` read only from handles, and may be far larger than a process. They stay lazy, with their selections and transposes.
  The first idea was to keep any graph whose sources are all stored. But `map_blocks` may open a file, so every other graph is computed.
- **The reading may pickle handles,** if a cluster of Dask's does it. That is refused during a put, so the refusal is lifted for the reading.
- **A script's function that has an array of Zarr's as a global** goes by name, as one that has a file does.

Each variable is read by itself, so a task that several share is run for each. `compute()` first avoids that. A class of the program's own that keeps a path can't be told from one that only records it.

## Buffers

A `memoryview` was stored as its bytes, and cloudpickle does the same inside an object ([bug 5002](../bugs/5002-a-memoryview-comes-back-as-bytes.md)). One that is not a row of bytes is now the array that NumPy makes of it, so C and Fortran
can read it too. Plain pickle refuses all views, but that would break programs that put one and call `np.frombuffer` on the result, which still works.

## Pickles that no reader can load

[Bug 3903](../bugs/3903-a-pickle-that-cannot-be-loaded-is-confirmed.md) had been given up, since a trial load runs the program's code. But its usual cause needs no run: the reduction's arguments don't bind to the class's `__new__` or `__init__`.
The pickler asks for the reduction once, checks it, and uses it. A class with neither method in Python is not looked at, and nor is one that `copyreg` or cloudpickle has a way with.
Where both are in Python only `__new__` is checked, since it may return an object that gets no `__init__`. So no object that could be loaded is refused.

## Cost

Each class is looked at once, and one table now says how its instances are reduced. That replaced several tests for each object. These are µs of CPU, the best of 15 rounds, in three alternate runs on a busy machine, with the same extension.

| | before | after |
| --- | --- | --- |
| a put of 8 kB, whose code has not changed | 24, 25, 21 | 25, 35, 28 |
| a send and receipt of a named tuple with a handle, likewise | 24, 25, 32 | 26, 21, 31 |
| the same of a dataclass, likewise | 22, 23, 29 | 29, 27, 24 |
| pickling a named tuple with an array | 13.1, 13.0, 17.0 | 13.1, 13.3, 13.3 |
| packing 1,000 dataclasses | 1,438, 1,368, 2,372 | 1,075, 1,419, 1,047 |
| packing 1,000 named tuples | 1,422, 1,355, 1,389 | 1,818, 1,472, 1,469 |

The first three rows show the noise. A named tuple has a `__new__` in Python, so each that goes by pickle costs about 0.2 µs more.
Since the put looked slower there, we ran five more pairs. Its best was 18.7 before and 19.6 after, and its median 27.0 and 26.6. The named tuple's best was 16.3 and 15.9, and the dataclass's 19.8 and 20.7.
