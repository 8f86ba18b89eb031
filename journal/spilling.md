# Spilling

A store that was full refused puts, where Ray and Dask spill. A job whose live data peaks above its memory once an hour had to be given that memory all day.
[The guide](../docs/cluster.md#spilling-to-disk) says what was built, and [Unreadable copies](unreadable-copies.md) has the protocol's part.

## The files

| option | verdict |
| --- | --- |
| A named file for each value, cleared away at the next start | After `kill -9`, or the end of a batch job, the scratch disk stays full. Two nodes in one directory need locks. |
| A file with no name for each value | The kernel frees it. But a terabyte of 1 MB values is a million descriptors, and running out would break the node's sockets too. |
| One file with no name, and an allocator | Offsets that are used again need a free list. Offsets that are not would reach ext4's 16 TB in a fortnight, at one host's share of 40 TB a day, backups included. |
| **Files with no name, of about 256 MB, only appended to** | Chosen. A dropped value becomes a hole, and a file is closed with its last value. There is no allocator. |

The checksums, one for each megabyte, stay in memory. So there is no format, nothing to parse, and a write that went to the wrong place is caught like any other damage.

## Serving from the disk

The plain way is to read a copy back into the store, and serve it as usual. But a host that spills is full. It would have to spill something else to serve anything,
could serve nothing while its programs' arrays filled it, and would read 2 GB to give one row. So a peer is served through three 1 MB buffers, and only a fetch on the host itself takes room.
That fetch keeps the file, so the copy can leave again without being written twice.

The threads hold a blob only while they copy one megabyte out of it or into it. That copy is needed anyway, for alignment. So a disk that hangs in a write does not keep a dropped value's memory.
