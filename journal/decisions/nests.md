---
topic: The protocol
summary: "Why the holder of a container holds all that is inside it, and what that costs."
---

# Nests

## The problem

A container is a value with handles inside, and its nest is all that can be reached from it. Up to 84e6679, each *stored copy* of a
container held the handles inside it. When a host was expelled, its holds were struck, although its copy might come back. So the contents
could be freed while a healthy worker still held the container. [Witnesses](../superseded/losing-both-keepers.md) put that off by one level and one host,
and each audit found another way round them.

`test_a_value_two_containers_deep_outlives_all_their_keepers` shows the loss. At 84e6679 both of its cases fail: the innermost value
is freed, although its own two hosts and the holder's never faltered.

## The rule

Whoever holds a container holds its nest. The worker has one ordinary handle to each value in it, and a message or a ticket
has them all. Stored copies hold nothing, and nodes know nothing of nesting, so the six rules of listing cover nests as they stand.

| option | for | against |
| --- | --- | --- |
| Stored copies hold their contents. **The loser, last at 84e6679.** | Handing on a container costs the same whatever is in it. | It loses data. It frees a chain one level at a time. |
| Durable holds at the inner values' keepers. Not built. | The same cheap handoffs. | A container's put waits for those keepers, and frees need two phases. State that is shared between groups is where the bugs were. |
| **The holder holds the nest.** | Nothing new to go wrong between hosts. | A handoff for each value in the nest, at each hop. |

## In the client

`client/nest.rs` has two counted tables for each worker: what each container contains, and each inner value's handle and label. We considered
an `Arc` from each handle to its contents, and did not build it. It would have added a pointer and a lock to every handle, of which millions are live, and a nest that
arrived twice would have been held twice. With the tables, a handle is still 72 bytes, and a worker holds each inner value once.

- A put adds only the container's own edges, so depth costs it nothing.
- A container is known by the id that it was put under. That stays the same when it is carried and saved again.
- Inner handles are never carried. A carried value is saved again before it goes in, and a fetch gives duplicates, which may then be carried.
  It makes them before it starts, so a drop on another thread takes nothing from it.
- On the wire, a container's contents come before any mention of it as an inner value. An entry can then refer only to older ones,
  so no garbage can make a cycle. One bit of a message's first byte says that there is a graph.
- The labels of inner handles used to be stored at the end of the container. They now travel with the graph.

## What it costs

`bench/nests.py`, in milliseconds: three alternating runs of 84e6679 and cf51316, on four hosts on one 32-core machine that other work kept
busy (load averages of 10 to 64).

| | before | after |
| --- | --- | --- |
| **1 wide** | | |
| put | 1.1; 1.0; 0.9 | 1.2; 1.1; 1.0 |
| handoff | 0.5; 1.2; 0.5 | 0.6; 0.5; 0.3 |
| open ticket, made | 0.8; 0.8; 0.8 | 0.8; 0.9; 0.8 |
| open ticket, loaded | 1.2; 1.0; 0.4 | 0.8; 0.7; 0.7 |
| **1,000 wide** | | |
| put | 3.4; 2.3; 2.2 | 1.8; 1.5; 1.4 |
| handoff | 0.7; 0.5; 0.8 | 1.3; 1.5; 1.3 |
| open ticket, made | 0.7; 0.8; 4.5 | 4.7; 3.7; 4.0 |
| open ticket, loaded | 0.8; 1.4; 1.0 | 8.0; 7.8; 5.1 |
| addressed ticket, made and loaded | 1.3; 1.1; 0.8 | 1.8; 2.1; 1.7 |
| fetch of the outermost | 1.4; 2.9; 0.7 | 1.1; 1.2; 0.9 |
| the last `drop` | 0.03; 0.04; 0.03 | 0.3; 0.3; 0.2 |
| from then until all is freed | 13; 14; 74 | 130; 206; 268 |
| **100,000 wide** | | |
| put | 142; 115; 156 | 59; 58; 61 |
| handoff | 9.3; 8.7; 0.5 | 139; 153; 128 |
| open ticket, made | 0.6; 0.6; 10 | 322; 331; 332 |
| open ticket, loaded | 1.1; 1.0; 1.3 | 577; 847; 574 |
| addressed ticket, made and loaded | 0.7; 0.7; 0.6 | 110; 182; 105 |
| fetch of the outermost | 54; 44; 107 | 83; 73; 66 |
| the last `drop` | 0.04; 0.04; 0.01 | 9.8; 16; 11 |
| from then until all is freed | 395; 384; 255 | 284; 389; 307 |
| **10,000 deep** | | |
| all 10,000 puts | 3,744; 3,337; 3,360 | 3,558; 3,460; 3,664 |
| handoff | 0.5; 0.5; 0.5 | 15; 16; 20 |
| open ticket, made | 0.7; 0.7; 0.8 | 35; 56; 47 |
| open ticket, loaded | 0.9; 0.9; 1.1 | 53; 72; 46 |
| addressed ticket, made and loaded | 0.6; 0.8; 0.8 | 14; 17; 14 |
| fetch of the outermost | 0.5; 0.7; 0.7 | 0.7; 0.6; 0.4 |
| the last `drop` | 0.01; 0.04; 0.04 | 2.9; 3.8; 2.9 |
| from then until all is freed | 107,611; 107,374; 108,670 | 85; 112; 48 |

- **Handing on a large nest is far slower, as expected.** It takes about 1.4 µs for each value in a message, and about 10 µs to make and load an open ticket. At 100,000
  wide, a handoff went from under 10 ms to 0.13 to 0.15 s, and a pickle and its load from about 2 to 12 ms to 0.9 to 1.2 s. The cost grows in proportion to the size.
  A node does its share on the thread that serves every other worker, and we have not measured what the others see.
- A wide container's put takes half the time, since its backup no longer takes the handles.
- **The old design broke promise 5 for deep nests,** which we had not known: a chain of 10,000 took 108 s to free, one level after another. It now goes at once.
- A time to free of under 0.3 s shows only where the drop fell in the [batching window](batching-window.md). With drops at random moments, one value
  or one container took 14 to 210 ms before, and 33 to 260 after.
- A message without containers has the same bytes as before. In `bench/python_messages.py`, sending, receiving and dropping one handle took 0.84, 0.85 and 0.85 µs before, and
  1.02, 0.87 and 0.89 after. With three steps taken off that path, it was 0.88, 0.85 and 0.88 against 0.93, 1.19 and 0.83, on a busier machine. That shows no gain, and can't rule out a loss of a few percent.

## What we left

Sending each nest only once on each link would make a *repeated* handoff cheap. It needs state that both ends agree on, and does nothing for the first. No workload of ours
hands on a large nest repeatedly, so it is not built.

A graph of over 32 KiB, which is a few thousand values, travels as any long body does. So it needs room in the sender's store, and `send` can raise `StoreFull`.
