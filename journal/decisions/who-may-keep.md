---
topic: The replicated log
summary: "Why the ready line warns of every silent node."
---

# Who may have the last copy

Bugs [3003](../bugs/3003-a-ready-line-after-a-reboot.md) and [3004](../bugs/3004-a-ready-line-and-unrecorded-groups.md) came after two fixes of [bug 2901](../bugs/2901-a-ready-line-misses-a-group.md).
Each time the ready line had reasoned that some silent node could not matter, and each reason had a hole.

## The rule

**The ready line counts every silent node that is not known to have ended as a possible keeper.** It has ended once it has said goodbye, has been declared dead, or has a successor at its address.

| option | outcome |
| --- | --- |
| Confirm puts only in recorded groups, and record spare ones ahead. | Not built. For a put to go round any set of dead hosts, as it has since bug 1900, each owner needs a group with every other host: 3,540 groups for 60 hosts, where there are 180. It would not mend 3003, whose group was recorded. |
| Mend the reasoning about which strays shared no group with this host's former process. | Not built. It is about the wrong thing. A line with no warning says that *any* node may be killed next, so a second restart of the same host cleared a true warning. |
| **Warn of them all.** | Chosen. It removes that reasoning, and the times that the table kept for it. |

Two more exceptions went with it: a cluster that nobody had left was taken to be safe, and with three copies one silent node was.

## What it costs

- A host that is gone for good puts a warning on every ready line, until someone runs `moorings expel ID --dead`. The warning names that command, which now also takes a node that the view has forgotten.
- So does a node's own former process, if the new one listens on another port.
- A view's entry lists the nodes that it declares dead.

A warning delays nothing, and [an orderly stop](stopping.md) does not depend on it.
