# The promises' last exceptions

[The audit](audit.md) left a few cases that the pages described and the judges excused. Each is either mended here by a rule, or shown to follow from the interface.

## `ValueLost` is final

A handle raised `ValueLost`. A carried handle to the same value then reached its host, and the first handle fetched. A host has one copy of a value whatever the reasons,
and a fetch asked only whether it was there. Reading the code showed three more routes:

- A part of a value is cut from the host's copy by the daemon, which did not ask the protocol at all.
- `dumps` and `loads` raised `ValueLost` on a host that had fetched the value, where the next `fetch` worked.
- A host that expects an aimed put goes on pulling from the node that told it to, which may be a former owner with a spare. We did not reproduce this one.

| option | |
| --- | --- |
| Lost for everyone: a node that sees the group lost refuses its spare too. | It needs no state. But it destroys the last copy of what may be irreplaceable, to turn a right answer into an error. And it is still not the same everywhere: carried handles work, a host may be a view behind, and no view tells of a damaged value. |
| Mark a copy that arrives after the loss. | Each route needs its own mark, and a ticket call is not an arrival. |
| Mark the handle, in the client. | Its neighbour on the same host, or its own `copy.copy` from a moment before, would still come back. |
| Mark the value while somebody on the host holds it. | The table empties. But a load that raises holds nothing, and a worker that drops and is sent the handle again sees it revive. |
| **A node never takes back what it has said.** | One set, written in one place and read in two, whatever route the bytes take. It costs 16 bytes for each such value until the membership ends. |

None was timed: a fetch looks into a set that is nearly always empty.

The other half is not to say it too soon. A ticket call no longer calls a value lost that its host can fetch, since that would now throw the copy away. `publish` still does,
or a lost checkpoint would replace a whole one. So "final" is a fact about a host, and "lost" one about keepers: another host may still have a spare.

A cancelled load of a ticket with a lost value ended that ticket unseen, and the retry found the other values freed and raised `HandleExpired`. `ValueLost` now comes first, so both say the same.

The simulator's oracle had no statement about this. It now has `StaysLost`, which catches the flaw `TakeBackLost`.
