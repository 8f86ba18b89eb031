---
topic: The protocol
summary: "Private state, one context, and one place where effects leave."
---

# The protocol in parts

`Node` had 33 fields and nearly 300 methods, and every file could touch every field. It now has seven parts and a context, and only routes.

## How parts reach each other

| how | for | against |
| --- | --- | --- |
| A part borrows the others that it needs | Direct calls. | Mail, copies and holds need each other in a ring, and no part could be tested alone. |
| Each call returns its effects | Pure. | A vector for each handoff, or a return type for each method. |
| **A part leaves signals in a context, and the node routes them in order** | One signature everywhere. A test reads the queue. | An effect comes a moment later, so order has to be thought about. |

Only the last was built. A send, an arrival and a drop are called by the node directly, since they are 99% of the traffic. They use the queue only for the last drop on a host.

First in, first out is enough for safety, because each part acquires before it releases. Two places needed care: a fetch's result is signalled before its
hold is released, so the driver hears of it before any discard; and a worker's parts let go before its remaining handles are swept.

## What may be asserted

An invariant that a worker can break is not one. We first asserted that only what was acquired is released. But a worker can guess a handle that is in a
parcel on its way to it, and drop it early, so that assertion would have let one worker abort its node. What a node's own parts promise each other is asserted,
and so is every view.

## The daemon

Fourteen places had to remember to take the protocol's events. Every input is now a `Step`, and `try_step` is the only place that takes them.
Draining once a turn would be simpler still, but is wrong: a pull could end after its value was discarded and wanted again, and the stale discard would then
remove bytes that the protocol believes it has.
