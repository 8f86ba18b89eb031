---
topic: Moving and keeping bytes
summary: "Two `unsafe` ways in, and what types can and can't say about shared memory."
---

# A sound interface to the arena

`Arena::bytes`, `write` and `window` were safe functions that took any offset. So safe code could hold a `&[u8]` and write under it,
or open two windows on one page. The client came close: a put's room was a `Buffer`, which reads as a slice, while it was being
written. `keep_only` could also free pages under a slice. Only a comment forbade any of it.

| option | verdict |
| --- | --- |
| Mark the functions `unsafe` | Honest, but each put and fetch would have its own argument, and a room could still be read. |
| A table of borrowed ranges, checked at run time | A lock on every fetch, and it can't see other processes, which are the ones that write. |
| **Two `unsafe` ways in, and types from there on** | Chosen. The other two were not built. |

No type can know what another process does, so somebody has to believe the node. That happens in `client/src/session/pins.rs`, which
gets a `Readable` for a fetched value or a `Writable` for room. Each owns the guard that keeps its pin, so it can't outlive the node's
promise. A `Writable` has no slice. It splits into pieces for the copying threads, or is used up to make a `Window`. The price is that
the client no longer forbids `unsafe`: it has three such blocks, all in that file.

Six examples in `shm/src/arena.rs` must fail to compile. Miri was not tried, since it does not support shared mappings of files.

## Cost

None that shows. One node, from Python, on a busy machine (load 18 to 28 on 32 cores). The range of the medians of six alternating runs, in µs:

| | before | after |
| --- | --- | --- |
| put of 4 KB | 134 to 167 | 134 to 144 |
| its fetch | 62 to 75 | 62 to 65 |
| put of 1 MB | 234 to 245 | 226 to 246 |
| put of 64 MB, three runs of 20 | 4,437 to 8,331 | 6,736 to 8,134 |
| the same, three runs of 200 | 7,011 to 8,683 | 6,718 to 7,013 |

## What types still don't cover

- A node takes back the pages of an expelled worker's put, and may do so while that worker sums them. The put has failed by then.
- The client must not write again to bytes that it has told the node are finished.

## The node's side

A review found the same hole in the node. A put's room was an ordinary `Blob` while the worker filled it, so `as_slice` and `prefix`
gave safe slices of bytes that were changing. It was real, and one path reached it. A put that is interrupted lets go of its room just before
it is abandoned. If it hedged in between, the node no longer knew how far the worker had got, and served the whole room to the new backup.
No handle ever came of that. Spilling, which reads every blob, would have been a second path.

Room is now *lent*, and the blob itself knows how much of it is readable: nothing at first. Only `unsafe fn note_written` raises that,
and the node calls it in one place, in `session.rs`, on the worker's word. A separate type for lent room would have needed no counter. But pins, calls
and copies all share the one `Arc<Blob>` from before the first byte, and would each have had to hold either type.
