---
topic: Moving and keeping bytes
summary: "Who gathers a halo, masked arrays, and a lazy dataset with nothing to open."
---

# Slabs

A user's halo of 1.2 MB moved 415 MB, because a part could only be one range of bytes. `fetch_rows` of an array in
Fortran order, which is what ocean models use, took longer than fetching all of it.

## Who gathers

| way | a halo of 1.6 MB, in 100,000 runs of 16 bytes | |
| --- | --- | --- |
| the reader asks for each run | 100,000 round trips, so it was never used beyond 4,096 runs | in 9a111ca |
| the reader asks for the span, and gathers | moves 400 MB; 79 and 52 ms, against 58 and 46 for a whole fetch | in 9a111ca |
| the request lists the runs | 16 bytes to name each 16 bytes: twice the halo before any header, and worse for single elements | not built |
| the request has a start, and a count and stride for each axis | moves 1.003 times the halo; 5.3 and 5.1 ms | chosen, in f9837a9 |

Times are medians of five from two runs of `bench/slabs.py`, on a busy machine, each with a new value. The other halos of that
500 × 400 × 250 array took 1.7 to 2.2 ms, and 6.4 to 7.7 for the last axis in C order, which is 200,000 runs. The test counts
every byte on the loopback of a network namespace, both ways and with TCP's headers: 1.002 to 1.005 for twelve halos.

A slab knows nothing of elements or orders, so no node reads a description. It only ascends, and its runs can't overlap.
Negative steps, new axes and dropped axes are a view that NumPy takes afterwards. So a slab is never longer than its value,
whatever a worker writes into its ring, and the decoder is the one place that checks.

**The puller does not know that it is a slab.** It asks for an offset and a length in the packed bytes. So stripes, seals, and
going on from another keeper in the middle of a run needed no new code.

## What I had not expected

- **A range was checked less strictly than a whole value.** Values of 256 KiB to 4 MiB keep checksums from when they were written, and
  the puller compares them, but only for whole chunks. A part never has one. Now the source checks the chunks that it gathers from, and
  sends nothing if they differ. That is at most 4 MiB of CRC for a part. `fetch_rows` goes the same way.
- **A short slab can be long work.** That halo touches every page of 400 MB. Going by its length, it would keep one of the two threads that
  serve the 1 MB exchange for 5 ms. So the lane goes by the pages touched, and a piece has at most 8,192 runs. This is reasoned: I did not
  measure the exchange with and without it. The price is a handshake when the long lane is cold.

## On a host that has the value

The node could gather there too, and every part would be contiguous. But it would copy on its main thread, into room that it might not have.
It lends the span, and Python makes a strided view. C and Fortran promise contiguous data, so their library gathers it in the worker.

## Masked arrays and xarray

NumPy pickles a masked array as two `bytes`, which every fetch copied. Inside a value they are now two out-of-band arrays. Alone, the
mask follows the elements at a place that the description gives, so a part is two slabs.

For xarray I first wanted `put(dataset)` to be opened lazily. That means unpickling with buffers that are not there, and knowing which of them
pandas will read at once to build an index. A wrong guess is a coordinate full of zeros. `store` instead makes each variable a value, and the
lazy dataset is an ordinary object with handles in it. There is then nothing to open, and a subset keeps only its own variables alive.

`.chunk()` pickles a variable to name it, which made an open ticket for each. `np.save` of a dict of handles did too, and saved no data. Neither
will ever load its pickle, and neither has a hook. The Dask plugin already looked at which module was pickling, so that moved to the handle:
`dask.tokenize` gets the id, and NumPy's writer an error. A bare `pickle.dump` to a file can't be told from one to a queue, and still writes a ticket.
