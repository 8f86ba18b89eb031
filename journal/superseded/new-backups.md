---
topic: The protocol
summary: "Which backups can be replaced, and three ways to get that wrong."
---

# A new backup that never answers

*This design was replaced by [keepers that stay in sync](../decisions/in-sync-keepers.md). Its last commit is 84e6679.*

When a keeper is expelled, the next view names another. It goes by load and racks, and can name a host that fell silent a second earlier.
[The audit](../runs/audit.md) met this with three series of faults at once. Two loads of open tickets timed out, and the values had one copy until that second host was expelled too.
If only the link between the owner and that host was cut, nobody would have been expelled, and the wait had no end.

| how | why not |
| --- | --- |
| Don't name a host whose lease stands still | It takes several seconds to see that, and the audit's host had been silent for one. A lease says nothing of the link to the owner. |
| Add a third keeper, as a drain does | Tickets would still wait for the silent one. It would also be next in line as owner, and its empty inventory would clear the third. |
| Replace any backup that is silent | It may be only paused, and have the only other copy. That turns a pause into a loss. |
| **Replace a new backup that has confirmed nothing** | Chosen, and the only one built. Nothing relies on such a host. |

The owner waits three beats, 3 s by default, and then asks the view for a host of its own choice. It chooses among those that have reported since the last loss, which it has
therefore just heard from. So an owner that is itself cut off asks for nobody. It tries no host twice and waits twice as long each time, so one that nobody hears makes few views.

## Three ways to get it wrong

Each was found on paper, and has a test.

- **The backup wakes while the request is on its way.** It confirms a put, the view then lets it go, and a saved value has one copy. The model check finds this in 7,251 states
  if the rule is left out (`HearPassedOver`). We first meant to ignore such confirmations, which would have needed a way to ask for them again if another view came first.
  Leaving the host's messages on its link until the next view needs nothing, since a slow link is always allowed.
- **It is named a second time, and skips the views between.** It would take its first inventory for the truth. Until now only a draining host could be let go and stay a member.
- **It was briefed on a container's tickets.** If it misses a ticket's end, and both keepers are then lost, it brings the ticket back. We built that story, and the contents stayed for good.
  So it remains a witness of those tickets, and they still wait for it. That costs time, where the other way costs a right answer.

A second reader found a fourth. The view took the silent host for one that might know newer tickets than the lost backup. So if the owner was lost too, that backup's return
no longer closed the gap, and a ticket that had ended raised `ValueLost`. The successor now waits for the same keepers as the host that it replaces.

## Results

| | before | after |
| --- | --- | --- |
| Real nodes: a host is frozen, another is expelled, and every value must have two answering keepers within 15 s | fails for 2 of 4 choices of the frozen host | passes for all 4 |
| Hosts with a simulated clock: from the expulsion to the second copy | the silent host's expulsion | under 5 s |

The simulator's ordinary faults ask for about three replacements in each seed, so it needed no new story. 40,000 seeds passed at the first try.

## What remains

A backup that confirms its inventory and then falls silent is not replaced, although it may lack most of the bytes. It is then a second loss like any other.
If the registry fails between the owner's read and its swap, the owner hears nothing from that host until the registry is back.
