# Bug 35: an open ticket is spent by a load that never returned

**How it showed.** A loader was killed while it waited, or failed and then exited. Its successor's load raised `HandleExpired`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The node went on to the second round for a worker that had gone. And a load that went through too late was made into a ticket for that worker alone, which ended with it.

**Fix.** A load is not final until its worker says that the program has the handles. The second round marks the keepers' entries as spent by that load, and no longer removes them. If the worker gives up, is interrupted, leaves, is expelled or is killed first, its
node holds the values and strikes the mark out. Because the mark names the load, that never opens a ticket which another load has spent, or which was cancelled or has run out. All the handles of a plain pickle become final together.
The client's own making of tickets again has gone.

**Cost.** Each load of an open ticket sends one more question to each owner, which nobody waits for. Each load that is not reusable sends its node one more request. A `loads` that raises `BadMessage` now leaves its ticket in force.
What nodes say has changed (`TicketOp::Spend`, `TicketOp::Reopen`, `Term::Spent`), and so has what a worker says (`Request::Settle`, the `ttl` of `Call::Load`).

**Test.** `test_an_open_ticket_outlasts_a_loader_that_is_killed` and `test_a_load_that_is_taken_back_does_not_open_what_another_has_spent` in `tests/tickets/test_interrupted_loads.py`; `a_load_that_does_not_return_leaves_an_open_ticket_open` in the protocol's traps; a model check with two loads, an abandonment and an exit.

**Checks replaced.** The audit's `has_ended` let any other worker's failed load explain `HandleExpired`. Now none does. A load with no recorded end still does, as it may have returned just before the kill.
Its `ticket_end` let an open ticket hold for as long as a worker lived that had given up a load, and start its `ttl` again. Now it allows neither. The model's `may_linger` demanded that a dead worker's load spend the ticket. Now `relying_on` demands that it does not.
The unit test of `ticket_calls.rs` expects `Spend` in the second round, in place of `End`.

**When the loader's node is lost.** At first the ticket stayed spent if that node died or was expelled between `Spend` and the settling, and its value was freed early. The audit met this under plain load, and once with no death: a cut healed just as
its host was expelled, and 18 waiting loads raised `Expelled` and spent their tickets. No other host can tell such a load from one that returned, so the keepers now take the late side: only a member's load spends a ticket.
Each strikes out the others when it installs a view, and leaves them out of a later mirror or inventory, so a promoted or returning keeper agrees. The expelled node's holds go only at the barrier, which is after that.
An expelled host sends the `End`s of its settled loads when it returns, and a node now sends `End` for a load that raises `ValueLost`.
The cost is that a load which returned just before its node died can leave its ticket open, which is [bug 96](096-node-dies-in-ticket-call.md). If the host was only expelled, that lasts until it is back. Each view takes one pass over a keeper's tickets. No format has changed.
The tests are `test_an_open_ticket_outlasts_a_node_that_dies_in_its_load`, `..._is_expelled_in_its_load` and `test_a_load_that_returned_has_spent_its_ticket_once_its_expelled_node_is_back`, two traps in `tickets.rs`, and a model check with a settlement, an expulsion and a return.

**Checks replaced, for that.** Each judge demanded that a ticket stay ended once its load had returned. Each now passes over bug 96, and none lets a lost host's unfinished load explain an early free.

- The model has settling as a step. A ticket may be open after its load only if every loader's node is expelled, and none has had its `End` confirmed. `relying_on` keeps the values until a load returns, whatever becomes of the loader.
  The trap of an absent keeper, below, now settles its first load.
- The simulator settles each load as it returns, and has the same rule in `may_be_left`. A load that is lost with its host no longer counts as spending.
- `moorings check` (`settled_by`) and the audit (`settlement`) allow 5 s for the `End`, and more while faults may hold it up. If the loader's host dies in that time the ticket may stay, and if it may be expelled, until 15 s after it is back.
  The audit's `has_ended` has lost its excuse for a lost host. Records that are written by hand, or doctored, test both.
- `test_a_host_that_returns_before_the_last_one_dies_knows_which_ticket_has_ended` killed the loader's node as soon as the load returned, which would now meet bug 96 at times. It first makes and cancels another ticket, which the keepers confirm after the `End`.

**Attacked.** A second reader killed the owner or the backup between `Spend` and the settling, with and without time for a failover, and then interrupted the load, closed its worker or let it return. All twelve cases held.
The fix had a hole: taking back the load of an addressed ticket revived one that had been cancelled, or spent by an earlier or another load, until its addressee left. An addressee now keeps its share until the load is settled, so nothing is made again.
`test_a_load_that_is_taken_back_does_not_revive_an_addressed_ticket` failed before. The model and the simulator settle such a load at once; neither takes back one that has been answered.
The audit's replaced checks are stricter than the old ones, and `may_linger` with `relying_on` demands the fix. The model's `rest.rs` excused any exited loader while a keeper was away. It now excuses only one that had no answer.

**A late free, since mended.** A load that is being taken back holds its values until every keeper has confirmed that. If one had been expelled and no member could replace it, they stayed although another load had spent the ticket
and nobody held them. Seed 2680 of `--ambush` failed by it. The hold is only for the ticket's sake, so the owner now answers at once if the ticket has ended, or as soon as it does. An end is final, and whoever began it repeats it to any later owner.
No format has changed. The tests are `a_load_that_is_taken_back_lets_go_while_a_keeper_is_absent` and `..._holds_on_until_its_ticket_ends`, in `crates/protocol/tests/traps/returns.rs`.
The model's `rest.rs` now excuses that wait for an absent keeper only while an owner has the ticket open.

**The striking out, attacked.** Another reader killed the loader's node after a cancel or another load, half a second after its own load, and together with either keeper, and paused it until its lease ran out. All seven cases held.
So did the simulator's seeds for 32 cores, and 180 s of `moorings check` with three deaths and a paused host. The replaced checks are as strict, but for bug 96.
Only read: a node takes its workers' last requests just before it learns of its expulsion, and not after. A load that is settled in between leaves its ticket open, as if that node had died.

**The late free, attacked.** A tester killed a loader while it unpickled, on two real nodes, with the other keeper paused and then expelled. After a cancel, a `ttl` or another load, the value went while that keeper was away.
With none of those it stayed, and the ticket loaded when the keeper was back, also once the owner had died. Changes of owner during the answer were only read. Nothing was found.
