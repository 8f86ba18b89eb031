---
topic: The protocol
summary: "One list of keepers and one way to pull, in place of four mechanisms."
---

# Keepers and copies

*This design was replaced by [keepers that stay in sync](../decisions/in-sync-keepers.md). Its last commit is 84e6679.*

The starting design had separate means for a new backup becoming ready, a drain, a returning host, a fetch,
and a carried value. Written out, each had its own transfer and its own races with a change of view. The
choices here were made for simplicity and are checked by the [model](../decisions/model-checking.md) and the
[simulator](../decisions/simulation.md). The options that lost were not built, so they have no numbers.

## No "ready" flag

A flag in the view that says when a new backup counts needs a rule for an owner lost before it is set, and
another for a group with no copy at all. Instead a group has a list of keepers, oldest first, and always has
an owner, even one with no bytes. Listing and having are separate: an owner can list a value that it lacks.

- A backup takes over with whatever it has.
- A returning host offers its copies one by one, and the owner takes those that are listed and missing.
- A drain adds a third keeper, and the owner strikes the drained one once the others have everything.
- After any change, the owner sends an inventory. So every message about the group from an earlier view
  can simply be ignored.

**Wrong guess.** We took it as a fair limit that the handles *inside* a value, and open tickets, are lost when
both keepers are cut off. The independent checker would not have it, and was right: a partition lost saved
data. [Losing both keepers](losing-both-keepers.md) has the cure, and what it leaves.

## Every transfer is a pull

A backup could be pushed its bytes, which saves half a round trip. With a pull, one piece of code serves
backups, repairs, fetches, carried values and recovery. The receiver starts only when it has room, so there
is no flow control to write, and a free can't overtake its copy, since the only thing to overtake is a message
on the same link. The price is two of the sixteen wake-ups in [an exchange](../decisions/exchange-latency.md), about 0.3 ms.

## The handles inside a value travel apart from its bytes

We first meant a worker that holds a container to take the handles inside on that strength alone. That frees
early: its node X passes one on and is expelled, the container's barrier passes, the container is freed, and
the inner value's owner has not yet heard from X's receiver. So the contents come over the link as real
handoffs, with stand-ins and all, while the bytes come over a bulk connection.

## A second attempt has a second id

A put that hedges, and a carried value that is saved again, each get a new value id. Reusing the id would
let a value that was freed come back, and every rule would have to allow for that. The client keeps showing
the first id, so `moorings why` on a value that was saved again reports only the first copy's fate.
