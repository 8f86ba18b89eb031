---
topic: The protocol
summary: "Why a node, and not a worker, has to be listed, and why a stand-in must be acknowledged."
---

# Covering a handoff

A sender holds on until its handoff is *covered*. What exactly must be true by then?

## Who has to be listed

The starting design said: the owner has acknowledged the receiving **worker's** add. But only a node writes
its own entries, and the owner applies a batch whole. So if the owner lists *anybody* on the receiving
node, the next batch swaps old holders for new in one step, and the list is never empty in between.

| rule | a handoff to a host that holds the value already | state for each value on a node |
| --- | --- | --- |
| the worker is listed | waits for an add and its acknowledgement | a batch number for each holder |
| **the node is listed** | is covered at the next window | one batch number |

At Tidewater's load a value has about 100 holders on 60 hosts, so about four handoffs in five go to such a host.
The list still names workers; only safety stopped depending on it. We built only the second rule, so the
table is reasoning. The [model checks](model-checking.md) test the rule as built.

The batch number matters. A node can be added in batch 1, deleted in 2 and added again in 3, and the
acknowledgement of 1 must not count for 3.

## Under whose name a handoff is held

A sender that has dropped is still listed under its own name. One entry for each node, "in transit", would
coalesce better along a chain. But nearly all senders have been listed for seconds already, and for them
it would turn one delete into an add and two deletes. Not built.

## A stand-in has to be acknowledged

When the receiver's node X is expelled, the sender S lists the value under X's name. Our first sketch let S
release its hold as soon as it had queued that entry. That frees early:

1. R hands the value to S, which is not listed yet. S hands it to X, and X to somebody else.
2. X is expelled. S queues the stand-in, holds nothing, and so covers R's handoff.
3. R's delete reaches the owner before S's stand-in does. The list is empty.

So S holds on until the owner acknowledges the stand-in. We found this on paper, before the code existed.

Stand-ins could go altogether if an owner freed nothing at all while a barrier was open. That is much
simpler, and we wanted it. But one silent host holds a barrier open for 30 s, and the fifth promise says that
unrelated values are freed on time meanwhile.

## Reports are not a message of their own

Any batch made in view *n* holds all that its sender had to say on reaching *n*, so it serves as the report.
The view records the last change that needs reports, and a join is not one. Otherwise 60 hosts that start
together would exchange up to 60 rounds of 3,540 reports.
