---
topic: Moving and keeping bytes
summary: "Fetches, backups, repairs and long bodies wait in separate lines at each source."
---

# Turns for each errand

A host opens at most 8 short pulls and 16 long stripes with one source. They were given out in the order of asking, so a backlog of fetches held up [a repair](../bugs/6146-a-repair-waits-behind-fetches.md) or [a put](../bugs/6142-a-put-fails-behind-fetches.md) for as long as it lasted.

| way | outcome |
| --- | --- |
| One line, in which repairs and backups go first. | Not built. The newcomer still waits for a pull that is under way, which on a slow link is a whole stripe. A flood of puts would also starve every fetch. |
| Tell a waiter when the line moves. | Not built. It keeps a put from failing, and leaves a value with one copy for just as long. |
| **A line for each errand.** | Chosen. It needs no message and no timer. |

## Which line

The first idea was to go by the pull's `Purpose`. That is wrong: once a worker wants a value that its host is also to keep, the purpose is `Fetch`, and the repair would again stand behind the backlog.
So the line goes by why the host is to keep the value, if it is (`Node::kept_for`). A pull that changes its errand while it waits changes its line. The protocol emits no new `Pull` for that if the sources stay the same, so the periodic review of pulls sets the errand too.

## What it costs

- A host can have 96 connections with one source, and not 24, if all four errands have a backlog at once.
- The lines share a link as TCP does, by their connections. One backup beside 48 stripes of fetches has a 49th of the link.

The simulator has no turns, so it can't show this bug.
