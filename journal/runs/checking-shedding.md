---
topic: Knowing that it works
summary: "A deadlock behind a slow consumer, lookups beside a silent former owner, and a verdict on each changed fault test."
---

# Checking shedding, and lookups beside repairs

Someone who had not written them tried to break [shedding](../decisions/shedding.md) and [calls beside repairs](../decisions/calls-beside-repairs.md), and read the changes to [the fetch](../decisions/one-machine-for-a-call.md). The real nodes ran on a few busy cores.

## What broke

- [Bug 5811](../bugs/5811-shedding-fills-the-consumer.md): shedding filled the host of a slow consumer, which then could not put its result.
- The simulator gave a node the start of a put's wait on the wrong clock, so the rule's second of waiting had never run there.

## What held

| trial | outcome |
| --- | --- |
| Three threads fill eight nodes of 24 MiB to 62% from one host, with sends, `put_async`, drafts, aimed puts, nests, tickets, names and streams, while a reader fetches parts. The producer or a host of a move is killed, restarted, paused, cut off, drained or stopped. Some runs have racks, three copies or a host that spills. | In 38 runs, of which 14 came before the fix, every confirmed value was read back right, and the stores ended empty. |
| Two producers ask again after each `StoreFull`, and nobody consumes. | The moves end, and the view then stands still. With a consumer of 2.5 values a second, it changes one to four times a second. |
| Names are replaced and unpublished while their owner is paused or cut off, and repairs crawl. The owner returns, and a new owner is restarted. In six runs the arbiter is killed too. | In 14 runs, every value that a lookup had given was read back right after its name had gone. |
| The same through the protocol's hosts, 300 times with random steps and cuts. | Every keeper has the value from the yes onwards. `TrustOwnEdition` is noticed. It is `what_a_lookup_gives_stays_on_every_keeper_whenever_its_name_ends`. |
| Each name has six addresses, of which five drop, reject, refuse or have no route. One node is then cut off for 10 s, by drops and by rejections. | Puts and fetches work, and that node's worker is not expelled. |
| A node brings in the pages of a worker that it can't see, and is paused in mid-copy. | The values are right. A put with a timeout of 1 s raises after up to 3 s, since the copy asks for each piece and waits a second. |

The lookup's rule is not in the model check of names, whose keepers are only a set and have no owners.
A recovery does not undo it, since an owner ends a ticket only once it has applied the entry, and a node that has applied a lost entry is not taken back.

The rule looks at the values, and not at the ticket that is loaded. So the load of an open ticket does not wait either, if all its values are also published.
Its end then reaches the silent keeper late. The ticket can be open again, as in [bug 96](../bugs/096-node-dies-in-ticket-call.md), only if that keeper returns and both the owner and the loader's host die first. That is by reading.

## The changed tests

| test | verdict |
| --- | --- |
| `test_sixty_nodes_come_to_rest_...` | As strict about its bug: 12 s fails both, and the limit no longer grows with the bug. It is looser about the ordinary cost of rest, which may now reach 4 s where it had 2.2. |
| `test_a_load_waits_for_room_once_...` | Stricter, since its scene is now asserted. |
| `until_full` | As strict. A store that always gives `Timeout` still fails. Two such answers are let through, so the tests of an error's class must not use it for that. |
| `last_number` | As strict. The first edition was confirmed too. |
| `layouts/faults.rs`, `busy_links.rs` | Stricter. |
| `test_a_ticket_waits_for_a_repair_that_is_moving_...` | It had lost its load that outlasts the deadline beside a repair. That is back, as `test_a_load_waits_for_a_repair_that_is_moving`. |

The judge of `--capped` excuses nothing that the plain one refuses. It has three gaps, which only the scripted scenes of `busy_links.rs` cover.
It lets a put give up within 45 s of any fault, though its bytes move. It does not ask that a fetch lacked room for all of its 20 s. And it notices no call that gives up late.

## Not tried

Real control groups and real shared huge pages; shedding beside saves, or with large stores; the order of repairs, the deadlines of parts, and a refused long put on real nodes.
