# Bug 92: a nearly empty store refused a large value for good

**How it showed.** Large arrays came and went, and a few small ones stayed. In the end a put of 170 MB raised `StoreFull` in a store of 256 MB that was mostly empty.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Small values went to the warm pages that large ones had left, wherever those were. The survivors were spread over all the addresses, until no gap was long enough.

**Fix.** Each size has a ceiling among the addresses: three times the capacity for one page, and one capacity more for each doubling. `shm/store/ceilings.rs` proves that a value which
fits the capacity then always has a gap, however full the store is. Separate addresses for each size would have done too, but would have split the warm pool and the reserve.
The proof counts the fences of expelled workers as values, and says nothing of overdrafts.

**Cost.** The sparse file, which nodes and workers map, was 16 times `--memory`. It is now 17 times 64 MiB, 21 times 1 GiB, 27 times 64 GiB and 32 times 2 TiB. Only `ulimit -v` and `-f` notice, or a
process with several workers on a large store: it has addresses for 74 at 64 GiB (before, 126), 11 at 256 GiB (21), 2 at 1 TiB (5) and one at 2 TiB. A small value no longer takes warm pages above its ceiling.

**Test.** `crates/shm/src/store/fragmentation.rs` drives the real space map through nine simulated days of arrays of 1 MB to 2 GB, with lifetimes from half a second to a day, and demands that
no value which fits is refused. With the old addresses eight of them failed, within seven hours, and so did its copy of the case that first showed the bug.
Its third test, of a program that keeps just the values in the way, guards the ceilings themselves, and passed before too.

**Attacked.** A second reader started stores of 64 GiB to 2 TiB, and counted the workers above. Each store took a put. The placing itself was only read, and its tests run.
