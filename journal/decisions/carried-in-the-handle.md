---
topic: The client's rules
summary: "Why nodes know nothing of carrying, and how two full hosts swap."
---

# Carried bytes live in the handle

## The problem

A carried value used to stay in its host's store, and nodes moved it with each message. So a message could need room for thousands of values
at once, and its sender's room was free only when they had all gone. Full hosts then waited for each other
([530](../bugs/530-two-full-hosts-swap-messages.md), [840](../bugs/840-full-hosts-that-all-send-to-all.md), [1220](../bugs/1220-a-swap-that-ended-now-hangs.md)),
and what was built against that broke the bound on memory ([941](../bugs/941-what-is-set-aside-has-no-bound.md), [1350](../bugs/1350-a-tiny-store-passes-its-bound.md)).
Each fix had brought the next bug: enclosures, a plan for room, setting aside, vouching, a claim of precedence. [The first measurements](carrying.md) had not even shown that carrying was faster.

## The options

| option | outcome |
| --- | --- |
| Credits for carried bytes between nodes | Two blocked senders would still wait for each other. Not built. |
| Senders move outgoing values out of their stores | Up to a storeful beside the store, which is bug 841 again. Not built. |
| Never carry | The simplest. But an owner could no longer free a small value that has been read, which the design asks for. |
| **The worker has the bytes, up to 1 MiB** | Chosen. Nodes see only listed handles, and at most one long body in a message. |

## Decisions within it

- **The bytes are in a table of the worker, by id, and not behind a pointer in each handle.** A handle stays at its size, which matters with millions. Handles to one value share
  the bytes, a drop frees them though the Python object lives on, and the budget is one counter.
- **Each fetch copies them.** The store's pages are mapped read-only, and the heap is not. A library that ignores the read-only flag would otherwise change what later fetches return.
- **A container has them in its own stored bytes,** after the user's. In the nest's graph they would have gone with every handoff of the container, and nests of nests have no bound.
  A carried container inside another still has a nest, so the graph has a second kind of edge.
- **A fetch carries only if the total then stays within 1 MiB.** So a worker that has only fetched never has to put anything again.
- **A ticket of only carried handles holds nothing,** and loads after a cancel too. To refuse that would need a node to remember it.

## A wrong guess: two full hosts

A message with a few carried values is now a long body, which needs room in its *sender's* store. Before, it needed none.
We first let a body overdraw the store by up to a quarter, the line at which fetches stop. `test_two_hosts_beyond_their_size_swap_small_messages` failed: the first
message arrived, took the second host to 4.8 of 4 MiB, and that host's own `send` raised `StoreFull`. A higher line would have let outgoing bodies keep incoming ones out, which is the old deadlock.

So a store has a reserve of 2 MiB for outgoing bodies, however full it is, and what is lent from it does not count against a fetch. Sending then never stands in the way of receiving.
A body that fits in the store proper, or is over 2 MiB, takes room as it always has.

## The numbers

`bench/carrying.py`, thousands of handoffs a second, in three alternating runs. Others kept the machine's load between 15 and 30, and that shows in the columns that nothing changed.
The maker drops at once.

| | 8 KiB, all read | 8 KiB, a twentieth | 1 MiB, all read (never carried) | 1 MiB, a twentieth |
| --- | --- | --- | --- | --- |
| in the store | 9, 36, 68 | 19, 92, 127 | 7, 14, 22 | 18, 39, 57 |
| in the handle | 52, 146, 62 | 36, 163, 87 | 7, 22, 20 | 20, 53, 38 |

Two runs of three suggest a gain where all read, and the third none. These runs can't settle it.

| µs, one thread, the same runs | in the store | in the handle |
| --- | --- | --- |
| a later fetch of a carried value of 8 KiB | 33, 22, 20 | 3.1, 1.6, 1.6 |
| `send` of a listed handle | 5.2, 3.6, 3.5 | 4.4, 3.8, 3.7 |
| `recv` of it | 4.5, 3.4, 3.4 | 4.3, 3.5, 3.4 |

## What it costs

- Only the first MiB that a worker fetches is carried. The rest stay listed, and depend on their keepers.
- Carried values of over 32 KiB in all make a long body. That is lost with its sender's host until it has been pulled, as enclosures were only past 32 MiB.
- A `send` of over 1 MiB of carried values, which the worker must have received or loaded, waits for backups as a put does.
- Keepers no longer note the first id of a value that was put again, so `moorings why` on the id that its handles show finds nothing ([400](../bugs/400-why-calls-a-held-value-freed.md)).
  It says so, and `moorings ls` gives that id as the new value's site. The search of all hosts went with that ([690](../bugs/690-many-whys-swamp-a-node.md)).
- The simulator's `--relics` brought a lost value's bytes back through a carried handle, which no node sees now. The rule that `ValueLost` is final stays, since an aimed put's bytes can come late.
  Traps in `traps/lost.rs` test it, but no seed is now required to catch `TakeBackLost`.
