# Bug 96: a node that dies in `dumps` or `loads` leaves a ticket for good

**How it showed.** A worker's node was restarted while `dumps` waited for a paused backup. `dumps` raised `Expelled`, and the value stayed for good.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Only the maker's node withdrew a ticket that no worker was given.

**Fix.** In part. An owner that still owes its answer to a `Save` when the asker is expelled ends that ticket in its group. No worker can have the bytes, since the call needed that answer, and the group has had no other owner since.

And a process that outlives its node knows that it never got the ticket. A withdrawal that the node had not answered passes to another of its workers in that cluster, or to the next that it connects. That covers
addressed tickets too, and a node that dies just after `dumps` has raised. A load that has returned withdraws its open ticket in the same way.

**Cost.** Each load of an open ticket sends one more cancel, which nobody waits for. The process keeps such a ticket in memory until it has a worker again.

**Test.** `an_owner_ends_a_ticket_that_it_never_confirmed_to_a_node_that_has_gone` in the protocol's traps, and `test_a_process_that_outlives_its_node_ends_a_ticket_that_it_never_got` and `test_a_load_that_returned_has_spent_its_ticket_though_its_node_never_said_so` in `tests/tickets/test_unfinished_tickets.py`.
No test forces a node to die between failing a `dumps` itself and withdrawing the ticket.

**Given up.** What is left are two pairs of histories. In each, every survivor has seen the same, and they need opposite answers.

- A host dies, with its worker, just after the keepers have confirmed a ticket. Either `dumps` had not returned, and the ticket should end; or it had, and the bytes are in a file, so it must stay.
  One more round does not help: whatever the last message is that `dumps` waits for, its sender can't know whether it arrived. So the ticket stays, at each owner that had answered and each addressee's node that had taken it.
  `test_a_ticket_is_ended_if_its_makers_node_dies_in_dumps` is expected to fail.
- A host dies, with its worker, before the keepers hear that a load is final. Either the load had returned, and the ticket should end; or it had not, and a retry [needs its values](035-failed-load-spends-ticket.md). Telling the keepers before it returns only moves
  the doubt to the early side. So the ticket is open again. `test_a_load_that_returned_has_spent_its_ticket_though_its_whole_host_died` is expected to fail.

Both take the late side, as does a process that lives on but never has a worker again. A `ttl` bounds it, and `moorings cancel` ends it.

**Attacked.** A second reader read the fix, and made the expected failure strict, for open and addressed tickets: the call is held up until `ls` shows the ticket, and then its node is killed.
A tester killed a node eight times while three threads made open and addressed tickets and loaded others, in a process that had a worker elsewhere. All 2,123 tickets that `dumps` had given, or whose load had not returned, could still be loaded,
and then nothing was left. By reading, too, a ticket is withdrawn only if its `dumps` has failed or its load is final. The tester sees no fix for what was given up.

**A withdrawal that overtakes its ticket (bug 620).** The check of the promises found a ticket left by a process that lived, and had other workers. Its node was killed while `dumps` waited for an owner that was paused for under a second.
The process withdrew the ticket through another node. The owner woke, and read that before the dead node's request, and a withdrawal leaves no mark.

Now the process withdraws such a ticket once more, when its new node says that the maker has gone (`client/session/orphans.rs`). Either the view has dropped the maker's node, and whoever takes that cancel has first cut that node off;
or that node lives, and withdraws the ticket itself, on the ticket's own link. A worker that ends before then passes the duty on. It costs one more cancel, and such a ticket can hold until the dead node is expelled or restarted.
A process that has no worker by then, and never again, counts as one that died with its host.
`test_a_withdrawal_does_not_overtake_the_ticket_of_a_node_that_has_died` and `test_nor_if_the_worker_that_withdrew_it_is_closed_meanwhile` fail without this.

**Attacked again (bug 620).** A tester reran the case, which passes five times of five, and saw both tests fail without the fix. In seven more runs the maker's node restarted at once, the withdrawing worker's node was killed or expelled, workers came late or only briefly, or the process forked. No orphan stayed, and the ticket that `dumps` had given could still be loaded. An eighth, in which the owner was killed too, left the value unavailable and so showed nothing.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. `--ticket-ttl` bounds it, but there is none by default.

`test_a_ticket_is_ended_if_its_makers_host_dies_in_dumps`, in `tests/tickets/test_unfinished_tickets.py`, is expected to fail.

**Given up,** by the two pairs of histories above. A default deadline would free the values of tickets that are only late, which is worse. The same goes for a pool that is terminated with pickles in its pipe, and a Dask client that is killed just after a submit.
