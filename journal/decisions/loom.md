---
topic: Knowing that it works
summary: "The ring and the store in every order of their threads, and twelve bugs planted to test that."
---

# The ring and the store under loom

Both had only stress tests, on x86, where a `Relaxed` in place of a `Release` is usually the same instruction. No test could have seen a wrong ordering.

| option | why, or why not |
| --- | --- |
| Miri | Not to be had on the machine used. It would also need stand-ins for the memfd, its shared mappings and the punching of holes. |
| loom, on a copy of the algorithm | It would check the copy. |
| loom, on the real code, behind `--cfg loom` | The usual way. It builds every dependency again, and neither `cargo test` nor clippy would see it. |
| **loom, on the real code, behind `cfg(test)`** | Chosen. It is part of `cargo test -p moorings-shm`, and takes 5 to 9 s on a busy machine. The price is that this crate's unit tests can use a ring or a store only inside a model. |

`sync.rs` swaps the atomics, locks and threads. Under loom a ring has 4 bytes, each with a cell that reports races, and a futex is a
condition variable that never times out, so a lost wake-up is a deadlock. The store keeps its real file, and really punches.

It found no bug. To learn whether it could, twelve were planted, one at a time:

| planted | reported as |
| --- | --- |
| each of the ring's four `Acquire` and `Release` made `Relaxed` | a race on a byte |
| no fence in `listen`; none in `notify` | a deadlock |
| each of the three fences round the doorbell removed | a node that sleeps with work waiting |
| a refusal that the store does not remember | a deadlock |
| the reclaimer not woken for a fenced value | a deadlock |
| pages that can be allocated while they are being punched | zeros in a value |

One guess was wrong. The first model assumed that an empty store always admits a page. Loom found the order in which it does not: pages
that are being punched still count towards the bound on resident memory. That is intended, so the model now waits to be told of room.

Another was that loom's atomics can't lie in a mapped file, which would have left out sessions and the doorbell. Each is only an index, so they can.

Not covered: the pins' handshake, which rests on `SeqCst` accesses that loom treats as weaker; the reclaimer's timers; and, in five of the eight
models, orders with more than three or four preemptions. Nor does loom check pointer arithmetic, as Miri would.
