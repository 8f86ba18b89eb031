# Bug 480: a ticket that was given up while its keepers were away stayed for good

**How it showed.** An asyncio `dumps` was cancelled after its ticket had been made, while both keepers of its value were paused and expelled. They came back with the ticket, whose bytes nobody had. No process had died.

**Found by.** A developer, who looked for the cause of [a ticket that was left over](../runs/suspicions.md) in a run of random faults.

**Cause.** A worker withdraws such a ticket with a cancel for which nobody waits, and forgot it at any answer. A cancel fails at once with `Unavailable`, having done nothing, if one of the ticket's groups is down.
The tickets that a process ends for an earlier worker of its own ([bug 96](096-node-dies-in-ticket-call.md)) were forgotten in the same way.

**Fix.** A ticket whose withdrawal is answered with `Unavailable` joins those that the process still has to end (`client/session/orphans.rs`), and is tried again with each heartbeat.

**Cost.** One call for each such ticket and heartbeat, for as long as its keepers are away. If the process ends meanwhile, the ticket stays, as in bug 96.

**Test.** `test_a_ticket_that_is_given_up_while_its_keepers_are_away_ends_when_they_return` in `tests/tickets/test_unfinished_tickets.py`.

**Attacked.** A tester gave up five tickets at a time: before their keepers were expelled, with the maker then closed beside another worker of its process, and with a keeper restarted. All ended when the keepers came back, as did those of 3,000 cancelled calls, and a ticket that the program had been given still loaded. While the keepers were away, the retries for those 3,000 took about half a core of the node and a third of one in the worker. The test fails without the fix.
