---
topic: Knowing that it works
summary: "Each one, with the run that showed it."
---

# Bugs, and the runs that showed them

## A fetch waited for carried bytes whose sender had been expelled

Found by reading, then reproduced by
`a_fetch_does_not_wait_for_carried_bytes_whose_sender_was_expelled` in `crates/protocol/tests/traps/fetching.rs`.

1. A worker on host A holds a listed handle, and fetches it.
2. A carried handle to the same value is on its way to A from the owner's host.
3. Both keepers are expelled. The new owner, a fourth host, says that it lacks the value.
4. A ignored that answer, because a carried handle's sender always has the bytes. But that sender was
   one of the expelled. The fetch waited for ever, where it should have raised `ValueLost`.

Only senders that are still members count now. The first model checks could not find this: with three
hosts and two expulsions the fetcher is itself the new owner, and asks nobody.

## A node was granted a lease after it had been expelled

Found by the model check of founding a cluster, with two hosts, one pause and one late swap.

1. A new node's first renewal, from no lease to 1, gets no answer. The node is then silent for 30 s.
2. It wakes and reads the view, which still has it. Before it reads the leases, another node marks
   it, expels it and clears its lease away.
3. The old renewal lands at last, and writes 1 where there is no lease again.
4. The node reads 1, swaps it for 2, and takes that for 30 s of membership.

It would have answered its workers from local copies until its next read. The code distrusted a renewal
that began from no lease, but this one began from 1. Now it distrusts the first renewal that it *hears*
succeed, and never asks for the same count twice, so a late write can't pass for a newer one.

## Four slow receivers could fill any store

Found by the slow-receiver test with 1 MB bodies, which travel as carried values. A mailbox was full only at a
quarter of the store, so a sender queued 1 GB unhindered, and four such mailboxes would have stopped every put
on the host. A limit of 128 MB still used 372 MB on two busy cores: the sender's host keeps its copies until
they are covered, and up to 64 more parcels can be waiting for their bytes. With 32 MB, the sender stopped
after 34 to 54 messages in 24 runs. Those 64 parcels are still counted, not weighed.

## A new owner took a confirmation that was meant for the old one

Found by the simulator: seed 18304, one of the first 50,000. Scripted as
`a_pull_for_the_old_owner_does_not_count_as_a_repair` in `crates/protocol/tests/traps/failover.rs`.

1. Owner A asks a new backup C for a value, and C starts to pull it. A is expelled.
2. The new owner B lacks the value, so its inventory does not name it. The inventory is delayed.
3. B gets the value back from a returning host, and asks C to keep it. That is behind the inventory.
4. C's first pull ends, and it says `Kept` in the new view. B counts the value as repaired.
5. The inventory arrives and C discards its copy. Until C has pulled again there is one copy, while
   `status` shows two and the returning hosts may be told to wipe theirs.

When a group's keepers change, a backup now forgets the confirmations that it owed. It gives them
only once the new inventory, or a later `Keep`, asks again.

## A rack that joined first never got a backup in another rack

Found by `puts_go_to_another_rack_when_one_rack_joins_before_the_other` in
`crates/protocol/tests/views.rs`. Ten nodes of one rack join, and then ten of another, as they do when
a job starts its hosts in order. A group gets its backup when it is made, so all 30 groups of the first
rack stayed inside it, and losing that rack would have lost every value that it ever put.

Now each newcomer backs up one new group for up to three nodes of other racks that are short of one,
and a put prefers a group that spans racks. Giving every such node a group with the first three
newcomers would have sent a whole rack's puts to three hosts. Values that were put before the second
rack came do not move, and a put that goes round a slow backup may still land in its own rack.

## A replaced owner said that a valid ticket had expired

Found by the model check of reusable tickets, with two loads, one cancel and one expulsion.

1. Owner O is expelled. Its backup B has taken over. O and a third host A do not know yet.
2. A worker on B loads a ticket, and so holds the value without O ever hearing of it.
3. A lets go. O's list is empty, so O frees its own copy.
4. A loads a ticket that B's worker has made since. It asks O, which says that the value is gone.

The load raised `HandleExpired` for a live value and a valid ticket. An owner now says no only after
its backups have confirmed that they are in its view. One that has taken over does not confirm, so the
loader asks again when it catches up. A yes still needs no backup.

The very first ticket check had shown a milder form of this, in which the ticket had been cancelled.
That was judged harmless, and the oracle was taught to excuse it. That was a wrong guess, and the excuse
is gone again.

## A late load found a freed value that a returning host had brought back

Found by the simulator: seed 995 with `--actions 120000 --ambush`, and five others. Scripted as
`a_late_load_does_not_find_a_freed_container_that_a_host_brings_back` in `crates/protocol/tests/traps/failover.rs`.

1. Host B is expelled while it keeps a value V, which contains W. Everyone drops both, and they are freed.
2. B returns and offers its copies. The owner wants any that it lacks and has a holder for.
3. V has a holder: another of B's old copies contains it, or a worker has begun to load a spent ticket.
   So V is copied back. W is not, because its group has been retired.
4. The owner has V again, so it tells the loader that it was in time. The worker fetches V, and gets a
   handle to W, which gives `ValueLost`. One expulsion was enough.

An owner can't always tell a lost value from a freed one. So it marks a record that an add has made, and
refuses a load such a value if it contains handles, unless a ticket still holds it. A value without
handles comes back whole, so loading it is harmless. Refusing the copy itself would be simpler, but a
container that was really lost would then come back without its contents.

We got this wrong twice. In the first five seeds the load gave a working handle, so we taught the oracle
to excuse the contents of a revived value; seed 995 showed the harm, and that excuse has gone. Then we
marked only records made after the owner had rebuilt its lists; in seed 426 a drain made the owner
rebuild just as the host returned. The mark is not copied to the backup, so one more failover in the
moments while the revived value is stored could still show the error. No seed has.

## Stray bytes passed for a frame's length

Found by the simulator: seed 1188 with `--actions 120000 --ambush`, once in 10,000 such seeds.

A connection lost its place in the stream, and the next bytes happened to pass the 16-bit check on a
frame's length. The reader waited for 84 MB that would never come. The writer kept hearing from it on the
other connection, so it saw no reason to dial again, and values were not reclaimed in time. The check now
has 32 bits, which costs 0.2 bytes a handoff at full load.

## Two errors that the independent checker found in the daemon

**`PeerGone` for a live worker.** A send by name whose timeout ran out before the registry answered
said that no worker had the name. It now says so only if the registry's latest answer did, and
`Unavailable` otherwise.

**A view that only its writer could read.** One host could reach the registry and the rest could not.
It wrote a view, its messages then waited at every peer for that view, and its puts failed until the
registry came back. We had reasoned that nobody changes the view during an outage, which is true only
of a whole one. A host that is behind, and whose registry fails, now asks the peer for the view.

## Puts that could not go round two silent hosts

Found by the independent checker. After a cluster of five had shrunk and grown again, one node's three
groups had only two different backups. Both were then cut off, and its puts failed for 31 s although two
other hosts were well. Three silent or full backups would have done the same to any node. A node with a
put that has tried every group now asks for one more, with a backup that it has not tried.

## A container came back without its contents

Found by `moorings check --seed 33 --hosts 5 --workers 30 --seconds 215 --puts 100 --faults
isolate-two,crash,leave,pause-29,pause-33,busy,join,delay`. Scripted in `witnesses`, in
`crates/protocol/tests/traps/`.

1. A worker holds O, which alone holds I. Both of O's keepers are cut off and expelled.
2. Their entries for I are struck, so I is freed, although its own backup is healthy.
3. One keeper returns. O is readable again, and the handle inside it gives `ValueLost`.

The simulator and the model checks had both seen this, and we had taught them to excuse it. Now a third
node knows the contents, and holds them if the keepers go: see [Losing both keepers](../superseded/losing-both-keepers.md).

## A value that only an open ticket held did not come back

Known from the design, and excused by every check. Scripted in `gaps`, in the same file.

The ticket went with the keepers. The new owner listed nobody, so it retired the group or called the
returning copy unwanted, and a load raised `HandleExpired` for a ticket that had never been spent. The
returning keeper now brings the tickets too, and until then a load raises `ValueLost` and spends nothing.

## Five bugs in the code around the protocol

Found by reading the node and the client. Each has a test in `crates/cli/tests/client` that failed before its fix.

- **One lost receiver failed every later flush.** A failed `flush` kept its list of receivers, so it raised
  `PeerGone` for the rest of the worker's life. It now forgets those that have gone, and still waits for the
  others. (`a_lost_receiver_fails_one_flush_and_not_the_next`)
- **Two full hosts waited for each other.** Each store was full of its own unsaved puts, so neither could take
  a backup: all 16 puts raised `StoreFull`, with nothing saved. A backup that has been refused once may now go
  beyond the capacity by the host's unsaved bytes, and by a quarter at most, so that fetches still work.
  Keeping half the store for backups instead would have refused puts that fit.
  (`hosts_that_are_full_of_unsaved_puts_still_back_each_other_up`)
- **Small puts starved a large one.** Each freed megabyte went to the next small put, and 6 MB of 8 never came
  free in 15 s. Once smaller puts are being refused too, the largest holds the line until it has waited 5 s.
  A strict queue would let one put that can never fit stop the host for 20 s.
  (`small_puts_do_not_starve_a_large_one`)
  That test still failed in 8 of 56 runs. Only the refusal of a *later* put made the largest hold the line, and a
  producer that drops a value and puts the next at once takes its own megabyte, so it is never refused. Now any
  smaller put's refusal counts: 80 runs of 80 passed, and the slowest took 2.5 s.
- **A lost wake-up.** A crowded node wakes a receiver late, and only if its ring is unread. One thread polled,
  emptied the ring and took one message of two, and another slept through its whole timeout beside the second.
  A thread that leaves a message behind now wakes the others.
  (`a_thread_that_polls_does_not_hide_a_message_from_one_that_sleeps`)
- **One kept array held all of a stopped node's memory**: 32 MB for an array of 4 MB, since the array keeps the
  whole file open. A node now gives back all that is not pinned before it exits. One that is killed can't, so its workers now do (below).
  (`a_stopped_node_leaves_only_the_arrays_that_workers_keep`)

## Two that the audit found

**An old ticket fetched another value's bytes.** Running nodes refuse a registry that is restored from old
data, but nodes that start afterwards can't know. They were given the same node and group ids again, counted
from 1 again, and so repeated the ids of values and workers. Each node now counts from a random start: 39 bits for
values and 20 for workers. That makes a repeat unlikely rather than impossible, and makes ids longer on the wire.

**A killed node's memory all stayed** for as long as one worker kept one array, since only the node had known what
was pinned. Each process now holds a shared lock on the arena. Survivors shrink theirs to their own arrays, and
free whatever nobody has locked (`crates/shm/src/claim.rs`).

**A put blamed its backups for the registry's outage.** It spent nearly all its timeout waiting for its node's
lease, ran out of time just after it had begun, and raised `NotSaved`. It now raises `Timeout`.

## The first keeper to return was believed, however old (seeds 6655 and 6250)

A backup is expelled and replaced. Later both keepers are cut off and expelled, and then all three come back. The
old backup was first, and its list of open tickets closed the gap. The real keepers' newer tickets were refused, and
the values that they held were discarded. We had written this down as a limit. It is lost data, so now the view says
when a group's earlier keepers took over, and only a keeper at least that recent closes the gap.

## A ticket that ended on a lone host could come back (seed 8177)

Of two hosts, the backup is expelled. The owner, alone, confirms that an open ticket is cancelled. The backup returns
with its old tickets, and the owner crashes before it can correct them. The value is then held until someone cancels the
ticket again, which breaks the fifth promise. Only the crashed host knew, so we saw three choices:

| | cost |
| --- | --- |
| believe the returning host | this leak, after two losses; `moorings why` shows it |
| don't believe it | unspent tickets are lost, after the same two losses |
| don't end a ticket without a backup | after one loss, a cluster of two can't load a pickled handle |

We kept the first for a while, with the seed failing. We had overlooked that a lone host has one other party: the registry.
It now records the ended ticket in the view before it answers, and forgets the record once it has a backup again. That costs
one write to the registry for each load or cancel, and only while the host is alone. The model check then showed that an operator's
`cancel` returned before the record was made, so that waits too.

## A dead worker's ticket call held its values (seed 2905)

A call that makes or loads a ticket held its values until every owner had answered, even after its worker had died. That was
harmless while only keepers could delay an answer. Once a witness could too, an unrelated silent host delayed a free. The holds now
end with the worker.

## Four more ways to lose an open ticket (`--plots`)

Seed 8177 was one seed in 10,000, so we stopped waiting for chance, and gave the simulator [plots](../decisions/simulation.md#plots). On the code
that mended 8177, 20 of 16,000 seeds with plots failed in these ways. Each has a script in `traps/gaps.rs` or `traps/witnesses.rs`.

| seed | what happened | cure |
| --- | --- | --- |
| 42, and 14 more | The mirror image of 8177. A lone owner *made* a ticket and died. Its old backup returned with the bytes and no ticket, so they were freed. | A lone owner refuses, as it does a put. Recording it in the view would need a deadline that no two clocks share. |
| 177, 881, 2966 | A ticket's end reached the witness but not the backup, or an expelled owner made a ticket that nobody heard of. The contents were freed, the keeper returned with the ticket, and a load gave a container with a dead handle inside. | Such a ticket is believed only with a witness, or if the same two hosts kept the whole nest. The gap stays open until the witnesses have reported. |
| 3393 `--ambush` | An owner told a returning keeper to forget its tickets, and died before its new backup had the inventory. | It says so only once the backup has confirmed. |
| 407 `--ambush` | In a cluster of two, a new backup confirmed a container's ticket before it had the container, and outlived the owner. It freed the contents. | With no third host, that backup is the witness. |

The last cure leaves a window. For a ticket that is older than the new backup, the backup is told of the contents just *after* the
inventories. No seed ever lost the owner between the two, but [the model check did](#a-pair-that-grows).

## An early free after one loss: a container that came back (seed 34108, `--ambush --plots`)

A host returned with its old copy of a container, and its add for the contents was held up on the link. Another host sent it a
carried handle to that container. It had the bytes, so it covered the handoff at once. The sender discarded its copy and deleted its
hold, and the contents were freed under a live handle. Every other copy gets its contents as handoffs, which rule 3 protects. This one
had simply kept them. A fetch from such a copy had the same hole. Both now wait until the host is listed for the contents.
This was 1 of 30,000 seeds, and is older than the witnesses' redesign. Two more failed in that campaign:

- **25923.** Two keepers were lost, and then an unrelated third host. Its gaps pushed theirs out of the 8 that an owner awaited, and
  an unspent ticket's value was discarded. An owner now awaits its latest 64, whichever loss they came from.
- **35554.** With backups off, a ticket was cancelled at a new owner before its witness had reported. That owner was lost too, and the
  witness brought the ticket back. Such a cancel is now recorded in the view.

## A witness could bring back a cancelled ticket after three losses (seed 145540, `--ambush --plots`)

A container's owner applied a cancel and crashed before the witness heard. The backup took over and confirmed the cancel, not knowing
of the witness, which had yet to report. That host and its new backup were then expelled too. The witness told the next owner of the
ticket, which held the contents until someone cancelled it again. The cure is to record a container's ended ticket in the view whenever its owner still awaits reports.
Such calls now wait for the registry during a failover.

## Too many gaps at once (seed 404)

An owner waited for only its 8 latest gaps. Two hosts of four were expelled together, one survivor inherited more
groups than that, and it retired one whose tickets then came back too late. It then waited for all that the latest loss left, and now for its latest 64.

## The oracle's: a load that ends with a lost handle (seed 7832)

A late load is told that a value is there. Both its keepers then crash while the load waits to spend the ticket, and 39 s
later the load returns a handle whose fetch would raise `ValueLost`. The oracle called that an early free, because an earlier
owner had once freed the value, rightly, and it survived only on a host that never heard. A [second reader](test-changes.md) agrees that the oracle is wrong here,
and that it should ask for a copy at the time of the owner's answer. It now does, and the seed is in CI.

## Five more in the node

Each was suspected from reading, and then shown by a test with real processes.

- **`fetch_rows` raised `ValueLost` for a value that `fetch` could read.** The node asked only the keepers, and did
  not know that a returning host was offering the value. It no longer judges that a value is lost: when no keeper has
  the part, it asks the protocol for the whole, and cuts the part from that.
  (`part_of_a_value_can_be_fetched_while_its_owner_is_recovering_it`)
- **One silent owner stopped every repair.** Two of its values took both of a new backup's turns, and a healthy owner's
  8 values still had no backup 15 s later. Each list of sources now has its own queue.
  (`repairs_from_a_silent_host_do_not_hold_up_the_others`)
- **Repairs without room were all tried every 20 ms**, which woke an idle node 263 times in 4 s, and all started at once
  when room came. They now wait in order of size, and those that fit go back to their queues.
  (`repairs_without_room_let_the_node_sleep_and_go_on_once_there_is_some`)
- **Large unsaved puts blocked each other.** Two hosts of 16 MB with two puts of 7 MB each saved none, since a backup could
  go only a quarter beyond the capacity. One that starts within the capacity may now be as large as the unsaved puts, and its
  excess does not count against a fetch. Holding puts back earlier would not do: one of 12 MB on each host blocks too.
  (`hosts_that_are_full_of_large_unsaved_puts_still_back_each_other_up`)
- **A node among the dead members of an old cluster said nothing.** It is right to expel nobody, since it can't tell that
  from a partition. Its log and `moorings status` now say so, with the commands to run.
  (`test_a_node_among_the_dead_members_of_an_old_cluster_says_what_to_do`)

## A killed node's memory, and a forked child

A child shared its parent's lock on the whole arena, so a worker that had forked could free nothing. The lock is now on
an opening of the file that no child keeps, and each child gets a lock of its own on just the arrays that it inherits.
(`test_a_forked_child_keeps_only_its_own_arrays_of_a_killed_nodes_memory`)

A paused worker still keeps everything until it resumes or dies. Only it and the dead node knew its pins. A lock for
each pin would let the other workers free the rest, but costs every fetch two system calls on one list that the whole host
shares. A table in shared memory of where each pin lies would do too, and was not built. Neither helps when the paused worker is the
only one: then no running process has the file.

We looked at this again, and left it. A restarted node has no way to the old file but through a worker's `/proc`, which needs the right to debug that worker, and it
would not know the pins either. The old node could shrink a worker's lock once that falls silent, but must then widen it before the worker's next fetch, and
that is no help when the pause and the kill come within a few seconds. A mistake in any of these turns an array into zeros without a word, where the present cost is memory that comes
back when the worker resumes or dies. (`test_a_killed_nodes_memory_comes_back_once_its_paused_worker_resumes_or_dies`)

## Not found: a wait of 32 s

One exchange of 12,000 took 32 s in [a run of `6ad4143`](../../bench/results/one-machine/d-headline.jsonl) that lost 17% of its CPU and did not hold its rate. We
read the loop, the rings, the links and the pulls for a lost wake-up, and found none. The loop looks at every ring at least
once a second. A link is dialed again after 2 s without an acknowledgement, a handshake ends after 3 s, and a silent pull
after 5 s. The waits near 30 s all end in an error or an expulsion.

The run's own figures point at the benchmark. No worker was ever over 569 ms late with its load, so no put or fetch took
longer than that. The worst direct wait and the worst relayed one were 32,374 and 32,580 ms, which suggests one exchange
that was late before its paths parted. A wait counts from its planned start, and a worker that has fallen behind its plan
still serves its load between events, so it can slip without bound while it never looks late. That is an inference: the run
did not record when each exchange really began.

## A load that timed out lost its value

`loads(ticket, timeout=1)` raised `Timeout` while a keeper was silent, and said to try again. But the spend went through later, the
worker dropped the handles that came too late, and the retry found the value freed. One fault was enough. `moorings check` found it
as soon as it began to retry loads; the simulator could not, since its workers never drop a late answer.

| cure | cost |
| --- | --- |
| Succeed once the loader is listed, and spend in the background | The ticket leaks if the loader's host then dies. |
| The worker keeps what came too late, for its own retry | Every such timeout pins the values until that worker retries or leaves. |
| Hear from every keeper before spending, and let a load be abandoned until then | One more round trip, and a host can still fall silent between the two. |

We took the third, with the second for the cases that it leaves.

## A returning host revived a freed value for a moment

At full load, `moorings check` saw a value that had been gone for 20 s listed again with two keepers. A host had come back with it
and with the container that it had been in. The old container held it, so its owner took the offer, and freed it again once the container
was found unwanted. A host now offers a container's contents only after the container's owner has answered for the container.

## A ticket that had been called expired came back

Seeds 27840, 217088 and 227781 (`--ambush --plots`). A container's ticket was spent and the container freed, while its witness was cut off.
That call rightly waited. A later one was meant to wait for the same witness, but looked for it only if the container had no record, and a late
load's own add makes one. So the load said `HandleExpired`, both keepers were then lost, and the witness brought back a ticket that nobody would
ever cancel. Reading the code showed a second way: a change of backup dropped the wait. Every answer about a container now waits for the witnesses of
its unconfirmed changes, and those outlast a change of backup.
(`a_late_load_does_not_call_a_ticket_expired_while_its_witness_could_bring_it_back`, `a_cancel_still_waits_for_the_witness_when_the_backup_is_replaced`)

## The simulator's: seed 208099, a frame that was never acknowledged

With `--ambush --plots`, one node repeated its last frame every 2 s. The peer had handled it, but its bare acknowledgements never arrived. We guessed at a
half-read frame, and the connection's buffer confirmed it: at 66.7 s it had 170 bytes of a frame of 702, and each acknowledgement then added 16. The peer awaited nothing,
so it never connected again. A real node answers on the connection that its peer has just dialed. The simulated one now does so
([the change](test-changes.md#a-simulated-node-answers-on-a-new-connection)).

## Seed 85231: contents lost when a cluster of two is lost during a drain

This lost data after two losses, where promise 1 says that the value comes back. It was the one failure in 100,000 seeds with `--ambush --plots`.

1. In a cluster of two, only an open ticket holds a container. There is no third host to be its witness. The value inside has the other host as its owner.
2. One host is drained, the container's owner falls silent, and a third host joins. The drain makes the newcomer a keeper of both groups.
   It is given the contents. Only the silent owner would have made it a witness.
3. Both old hosts are expelled. Nothing holds the contents, so they are freed. Their group has no gap, since the newcomer had its inventory, so once it is empty it is retired.
4. Either old host returns, with the container, the contents and the ticket. The ticket loads and the container can be fetched.
   The contents have no owner to be offered to, so the host discards them, and their handle gives `ValueLost` for good.

We first guessed that no user could see the free, because the returning host has its own copy, and that the oracle asked too much. That is true only while some other value
keeps the group from being retired. Otherwise it is false, whichever host returns.
Running the seed on would have misled us. Its group is retired 0.4 s after the free, but its silent host then restarts empty, and no other check fails. So the oracle is unchanged.

Now, when a group gets a new keeper, its backup also tells the newcomer the contents and the open tickets of each container that has any, ahead of its own inventories.
Seeds 0 to 99,999 then pass with `--ambush --plots`. (`contents_that_a_drain_moved_outlast_both_hosts_of_a_cluster_of_two`)

## What a second reader found in that cure

The reader found no new way to free early or to leak. A backup's ticket can be out of date only if its end was never confirmed, or an operator is still cancelling it.
But the cure had a cost, and left two ways to the same loss.

- **A drain's cost is quadratic in one container's open tickets.** The newcomer reports to the owner after each ticket that it is told of, and the owner answers
  each report with all of them. On three real nodes, 500, 1,000 and 2,000 tickets took the owner from 9 MB to 21, 58 and 208 MB, and cost it 0.07, 0.25 and 1.04 s of CPU.
  With 2,000 for a plain value it stayed at 9 MB. All the tickets now go in one `Briefing`, and the owner stays at 9 MB.
- **A container inside the container is left out if the backup owns it.** An owner takes a keeper to have a copy unless it is awaiting one, and it begins to await only with
  the inventory, which comes later. If both hosts go before the newcomer has pulled that middle value, nothing holds what is inside it. That is lost for good if its group is then empty and has no gap. A trap showed it, and the owner now begins to await the newcomer before it briefs.
- **With two newcomers, the order on one link protects nothing.** One may get the contents' inventory while the other never hears of the container. This is from reading, and has not been reproduced.

## A new put overtook those that were waiting

Waiting puts were tried oldest first, but only between batches of requests, and a new put was tried at once. A worker that gave
up a megabyte and asked for another in the same batch took it back every time, while an older put of the same size timed out.
Those that wait are now tried just before each new put. So room goes to the oldest put that fits it, and one that does not fit holds up nobody,
beyond the 5 s for which the largest may [hold the line](#five-bugs-in-the-code-around-the-protocol). Comparing sizes would be cheaper than trying,
but only the store knows what fits, and a put that seemed to fit and didn't would stop the rest.
(`room_that_comes_free_goes_to_a_waiting_put_before_a_new_one` failed before; `puts_that_fit_pass_a_waiting_one_that_does_not` guards the other side.)

## A load that went through too late could not be seen or cancelled

The [cure above](#a-load-that-timed-out-lost-its-value) left the late handles with the worker. `moorings why` then named a worker whose program had no such handle,
and neither the maker's `cancel`, nor an operator's, nor the ticket's `ttl` freed the value. A user who was told `Timeout` expects a ticket that is still unspent.

| cure | cost |
| --- | --- |
| Drop the handles after a while | A later retry finds the value freed. |
| Make the ticket again as it was | An open one that someone else has meanwhile loaded or cancelled comes back, and outlives every worker. |
| **Make it again under the same id, addressed to the loader** | Only that worker or an operator can end what was an open ticket, as after a load that was in time. |

The third needs nothing new of the protocol, since a load first looks for a ticket of that id that waits for its worker. The worker lets go of the handles only once
the ticket holds them. A ticket's bytes now include its `ttl`, which starts afresh, so that it can't run out early. A `cancel` that comes between the late load and
the worker's noticing it, about a heartbeat, is still missed.
(`a_ticket_that_was_loaded_too_late_is_still_listed_and_ends_as_any_other`, `an_open_ticket_that_an_interrupted_load_spent_can_be_loaded_again_or_cancelled`)

- **With two newcomers, the order on one link protects nothing.** One may get the contents' inventory while the other never hears of the container. [Mended below](#a-pair-that-grows).

## A pair that grows

Two ways to lose a container's contents were known only from reading: 100,000 aimed seeds had hit neither. We reproduced both before mending them.

- **The owner is lost between an inventory and the briefing.** No model check had begun from a nest in a cluster of two. One that does finds this in
  4,763 states. Owners now brief their new keepers too, ahead of any inventory.
- **Two hosts join.** One gets the contents, and the other was to hear of the container. A search of this had not ended after 100 s, so we wrote
  [random walks](../decisions/random-walks.md), which found it in 2 s. Groups that had the same keepers now get the same new one.

We weighed three other cures. Briefing *every* host that gets one of our inventories makes witnesses that no cancel waits for, and so revives tickets.
Never retiring such a group lets the contents come back, but only if the returning host has not been drained of them. Making a drain wait for
a silent owner needs the backup to know whether there is a witness. Keeping the nest together needs no new message, and let us delete a patch.

**A failed try.** The first form of that rule matched groups by their old keepers and by how many they had now. It could make a node its own backup, which then told itself to keep a value for ever.
The traps, the views' tests and 3,000 seeds passed, and a campaign of 40,000 hung. Groups must now match in their present keepers too, and the views' tests look for a repeated keeper.

## What the first random walks found

All but the first need a host to return, and a load of a ticket that had already ended. None gives wrong bytes.

| what happened | cure |
| --- | --- |
| During a drain and after a loss, only the second backup had been repaired, and `status` called the value safe. The owner was then lost. The first backup took over with nothing, and its inventory cleared out the last copy. | A value is short of a backup until the one that would take over has it. |
| A late load revived a freed value from a returning host's copy, after its owner had asked for the empty group to be retired. The handle then gave `ValueLost`. | A late load is refused any value that its keepers had been without, and not only a container. |
| That refusal was forgotten when a drain changed the owner, so a second try got a container without its contents. | Backups are told. A new owner puts off the refusal until everyone has reported, since a ticket may yet vouch for the value. |
| A late load of a *carried* container was answered from a copy that had come back, whose contents were freed. | Somebody on the host must still be carrying it. |
| A ticket was believed because the same two hosts kept the whole nest. But one of them was new to the container, had long owned the contents, and had freed them. | A backup that has not confirmed its inventory does not count. |

## An ended ticket that said `ValueLost` for ever

The audit's own fuzzer found this through the public interface. Two keepers were expelled in successive views, and both came back. Neither had seen the view in
between, so neither counted as one of the last keepers, and the gap never closed. No ticket can be made by a lone keeper, or without the word of the new
one. The view now records, for each keeper, the last full set of keepers before it came. The fuzzer then found the same error after a drain, whose
new owner reckoned from its own coming. That view number now travels with the gap.

## What a second reader found in those cures

Each has a trap in `revivals.rs` ([since retold](test-changes-recovery.md#the-model-and-the-scripted-races)), `pairs.rs`, `gaps.rs` or `failover.rs`, or a test in `views.rs`, which was seen to fail without its cure.
So has each bug in the three sections above. None of these gives wrong bytes, and all but the last two need two losses.

| what happened | found by | cure |
| --- | --- | --- |
| A cancel freed a container and its contents before a new backup had heard. The owner was lost, and the old backup returned with the ticket and the container. The ticket loaded, and the handle inside gave `ValueLost` for good. | One walk in 60,000 | A container whose ticket has ended stays until the backups have confirmed that. |
| A ticket was still believed because the same two hosts kept the nest, if both groups had changed keepers in the same view. | Trying to write a trap for the first cure | The newest keeper of each must be the same host too. |
| After a value had been lost and come back, a new reusable ticket for it raised `HandleExpired` on other hosts, until its maker's next window. The refusal of late loads had just spread this from containers to all values. | Reading | Making one waits for the owner, only if the group has changed owners. |
| A reusable ticket raised `HandleExpired` while its value was lost, and so told its user to give up. Both oracles excused that. | Reading, and then 3 walks in 10,000 | `ValueLost`, as for an open ticket. |
| A keeper had returned, and the gap waited only for a silent host's report. Its owner was drained, and the next knew nothing of the return, so an ended ticket said `ValueLost` for ever. | Reading | The gap itself says whether it has been filled. |
| A load that was in time got a value with one copy. A drained owner, which had not heard of its relief, then freed it for a cancel, and a backup that had not heard either obeyed. | One walk in 40,000, with all the groups of three nodes | A load waits for the backups while they have yet to confirm an inventory. |
| Groups that share keepers now share their next one, and the choice could fall to the node that had left. The other was then left with two different backups for its puts, not three. | Reading | The node that can still put chooses. |

For the first, we began by keeping the container until its witness had confirmed too. An old trap refused that: a silent witness must delay no free. Nor is it needed.
Once the backups have heard, only a third loss leaves anybody to return with the container. We also kept it while a new owner corrects a witness, and took that out when no trap could
tell the difference: that witness holds the contents until it has been corrected.
Another 150,000 walks found a way round that cure: if the backup was expelled before it confirmed, the lone owner's inventory counted as confirmed at once. The ticket's end must now be recorded in the view first.

The cure for the fourth was wrong twice. Taking any ticket's entry as proof of loss gave `ValueLost` with no fault at all, when an addressee's add arrived after the free: a small search found that.
And postponing the answer only during a gap forgot that a lost value can pass to an owner who has none (seed 6651, `--ambush --plots`).

The same reading found two more, which were [mended later](#two-that-had-been-written-down-as-limits).

## Pools of connections only ever grew

In [the hour on 60 machines](separate-machines.md#one-hour-at-full-load), a node gained 400 KB between minutes 10 and 60. Each pool of bulk connections kept as many as its worst burst
had needed. `crates/transport/examples/pools.rs`, in `a924085`, shows that alone: 24 transports in one process pull from each other at random, 400 times a second, and one pull in 200 is a burst.
A connection's two ends cost 4.4 KB, so 400 KB is about 90 connections. That fits the one every 27 s that [we had counted](../decisions/bookkeeping-memory.md), but the hour itself was not profiled.

| private KB of all 24, and their sockets | at the start | after 60 s | 300 s | 600 s | 900 s |
| --- | --- | --- | --- | --- | --- |
| as it was | 5,956; 1,128 | 7,804; 1,742 | 12,420; 3,844 | 15,572; 5,430 | 17,412; 6,362 |
| those idle for 30 s are closed, but for one short one to each peer | 6,040 | 7,808 | 9,660; 1,442 | 10,384; 1,488 | 10,824; 1,408 |
| and an idle one keeps no room for an answer | 4,572 | 5,832 | 7,144 | 7,756 | 8,180 |
| **and aligned blocks are padded** | 4,200 | 5,304 | 6,248 | 6,536 | |

We had expected the second row to be flat. Its sockets were, and its memory was not. So we aged the third row's build a hundred times faster, with a hundred times the bursts and a limit of 0.3 s.

| private KB, as if after | 10 minutes | 1 hour | 3.5 hours | 7.5 hours |
| --- | --- | --- | --- | --- |
| the third row | 7,916 | 9,812 | 11,728 | 13,460 |
| the same, with glibc's per-thread caches off | 5,928 | 6,424 | 6,500 | |
| the fourth row | 6,592 | 7,216 | 7,736 | 8,152 |

So nothing leaked. Tokio aligns each task and socket to 128 bytes. We infer that glibc cuts such blocks out of larger ones, and that the pieces collect in its per-thread caches and keep their pages alive.
Those caches can be turned off only from the environment, and they serve every handoff. So the node padded such blocks itself, until it left glibc.
**That is nearly flat, not flat**: 26 KB a transport between minutes 10 and 60, and 39 KB more in the next six and a half hours. [The hour, run again](separate-machines.md#is-the-memory-flat), had flat sockets but still gained 250 KB a node, so this was not the whole cause. [A profile found the rest](../decisions/bookkeeping-memory.md#why-it-still-crept).
A pull that is alone needs no handshake, as before. One that overlaps another from the same peer needs one if none has overlapped for 30 s, and so does a long one after as long a rest.
(`connections_that_only_a_burst_needed_are_closed_and_one_stays_warm`)

## What a second reader found in the faster put and in fetching ahead

All four were found by reading, and each has a test that failed before its cure.

| what happened | why | cure |
| --- | --- | --- |
| **A node could hang for good** during a put of over 4 MiB. | Serving it borrowed the writer's progress twice in one statement. If the node's loop began to wait for the lock between the two, each waited for the other. Shorter values are served on the loop's own thread. | One borrow. |
| A garbage worker could make its node panic. | A new allocation first gives room to older ones. That could begin a put under the new call's own id, which was then overwritten, so the protocol had a copy that the node lacked. We reproduced it without backups. | The id is checked afterwards. |
| Eight writers that stopped in mid-copy held up every other short pull between two hosts for 4.7 s. | Each kept a connection for 5 s, where it had been 1 s. | 1 s again. |
| One message made a store of 16 MiB fetch 18 MiB ahead, where half the store is the limit. | Each handle was weighed before any of them had its room. | They are weighed together. |

The hang is rare: a test with one writer in a tight loop did not meet it in 2 s, and with four writers it did in both runs. The likely reason is that a writer spins for a while before it shuts readers out.
(`a_writer_that_reports_just_as_requests_arrive_is_never_stuck`, `in_a_call_that_has_the_id_of_a_put_that_waits_for_room`,
`writers_that_stop_half_way_do_not_keep_every_connection_for_long`, `the_handles_of_one_message_together_fill_at_most_half_a_store`)

Two probes found nothing. Puts that time out on a full store leave no byte behind (`puts_that_give_up_just_as_room_comes_free_leave_nothing`). And 14 workers that put without a break were paused 210 times,
and then killed or expelled: all 1,078 values read were right, and every value was freed. The hosts of the seven that stayed paused kept 25 MB until those were killed, since a paused writer may yet write to its room.

## Seed 86255: a ticket with no value, for ever

One of 100,000 with `--ambush --plots`. A host returned with a ticket that had been withdrawn. The owner called its copy unwanted, but could not yet let it forget the ticket, since a new backup was cut off.
All three keepers were then lost. The host took over, believed its own old ticket, and kept a record with no bytes until somebody cancelled it. A host now forgets a value's tickets with its copy.

## A long put waited for its dead backup's expulsion

The audit killed the backup a third of the way through puts of 1 to 2 GB, and 4 of 11 returned only after 32 s. A put goes round a backup when a dial to it fails, or when it has had the time that
a link of 25 MB/s would need. But once the `Keep` is acknowledged the owner has nothing to say, so it never dials, and 2 GB is allowed 82 s. No check had put over 256 MB under a fault.

A node now also goes round a peer whose link has just closed, or that has missed four renewals. Four such puts with the backup killed ended 1.0 to 1.5 s later, which includes sending it all again, and two with it paused, 4.4 and 6.0 s later.
(`puts/test_puts.py`) A pause is [now noticed in 0.4 s](../decisions/long-puts.md).

## An operator's cancel could leave a ticket that loads without its contents

Found by reading. A container stayed until its backups had heard of a ticket's end only if a worker had ended it. Now it does whoever ended it.
(`an_operators_cancel_frees_no_contents_before_the_new_backup_has_heard`)

## A ticket that timed out held its value

[The check on 8 machines](separate-machines.md#a-ticket-that-timed-out-held-its-value) found this on `3b8653e`, with one fault. A `dumps` of a container timed out, because its witness was cut off. The call ran on in the node,
and held the value until that host answered. No earlier run had had a `dumps` time out on its witness alone for that long, as far as we know.
Giving up now withdraws the ticket at once, as a worker's death already did. (`a_ticket_that_was_given_up_does_not_wait_for_its_witness_to_be_freed`)

## Two that had been written down as limits

Both were known from reading. No search or seed had met either.

**An ended ticket vouched for a freed container.** An addressee's add was slow, and the ticket was cancelled meanwhile. Nobody on that node held the value, so rule 3 covered the handoff, and the
value was freed. The add then arrived ahead of its delete, a host returned with the container, and a late load was given it without its contents. One expulsion was enough.
(`the_entry_of_a_ticket_that_has_ended_does_not_vouch_for_a_freed_container`)

| cure | |
| --- | --- |
| A holder kind of its own for a late load | This had been the plan. It marks the loader, but it is the ticket's entry that misleads. |
| The owner trusts only the entries of reports | A worker that gets a handle out of a container that came back could then make no reusable ticket of it. |
| **A node that is not yet listed holds on until a ticket's add is acknowledged** | Chosen. No ticket's entry can then be late. A ticket that ends at once frees its value up to one window later. |

**`moorings cancel` said "cancelled" too soon.** It did not wait for the backups, so two losses could bring the ticket back. It also took a host that fell silent between two polls for one that had finished.
It now asks every host until a whole round finds nothing, and nothing unconfirmed. (`an_operators_cancel_is_unconfirmed_until_the_new_backup_has_heard`)

**One limit stays, by choice.** After three losses, a keeper that returns may have tickets that were spent since it was replaced. It may also have the only copy of a value whose ticket was not.
Believing it can keep a value until an operator cancels the ticket. Ignoring it would discard saved data, which is worse.

## What a second reader found beside fences and sending ahead

**Dropping an empty array could get a worker expelled.** A node knew the puts that a worker was still writing by their offsets. An empty value is said to lie at offset 0, and so does a store's first put.
If another thread let go of an empty array meanwhile, the node forgot that put, and took the next word of its progress for garbage. It now knows them by offset and length.
(`letting_go_of_an_empty_array_does_not_disturb_another_threads_put`)

**A wrong guess could keep memory for good.** The kernel can't free part of a huge page that a socket refers to, and reports success all the same. A socket used to do that only for a moment, but a value that is
[sent ahead](../superseded/sending-ahead.md) and never asked for lies there for up to 10 s, and the pool punches after 3 to 6. The freed part then stayed for as long as its neighbour lived, and nothing counted it.
With 24 such values of 1 MiB beside 24 live ones, 48 MiB stayed resident. The store now looks whether each punch worked, and tries again at every sweep. That test then fell to 27 MiB, in 9.9 s.
(`one_that_nobody_asks_for_leaves_no_memory_beside_a_value_that_lives_on`)

That test failed once after the 10 s had been cut to 5, and then in 5 of 220 copies that were started at staggered times. Every socket was closed, and the punches still failed. They worked as soon as we had sent a packet from every core.
So the kernel had left the closed socket's buffers for the core that made them, and an idle core never gets round to it. A connection with unread bytes is now disconnected before it is closed, which frees them at once: 0 of 300.
Buffers that were read in the usual way can be left in the same manner. That needs several nodes on one machine, and is [a known limit](../../docs/reference/limits.md#the-hosts-memory), from reading alone.

## A source was believed the second time

CI failed once, on a busy machine, in a test that spoils one byte of a source's memory. The puller refused that chunk and asked the other source, which was slow. So it asked the first again, for the rest.
Only a whole value was served with the sums that its writer had left, and a part was summed afresh, spoiled byte and all. That needs damage in a host's own memory, which we [don't promise to detect](../../docs/reference/limits.md#what-moorings-will-not-do).
The rest of a value now has the kept sums too. The test has a slow source as well, with which it failed before the cure. (`bytes_that_no_longer_match_their_kept_checksums_are_not_believed`)

## A long pull that was answered too quickly

Under repeated runs on a loaded machine, one test found that a blob was still shared when its pull ended. A pull sends its request before its task begins, and looks once for a reply.
If the thread lost its core in between, the reply was already there, and that path never started the threads that take a long pull's page faults.
The bytes were right, but the pull took its own faults, and kept the blob for a moment after reporting it. They now start wherever the reply was read.
A test of 200 such pulls failed 28 times of 30 before, and never in 30 after. We did not measure what it had cost in speed. (`a_long_pull_that_is_answered_at_once_keeps_no_hold_on_its_blob`)

## Two from the audit of the second round

**A failed `pickle.loads` lost the values that it had already loaded.** Each handle in a plain pickle is a ticket of its own. If the second was `Unavailable`, the first had been spent, and
was dropped with the half-built object. The handles of one pickle now share a list, since pickle makes each object only once, and a load that fails makes the earlier tickets again.
The same trick could cancel the earlier tickets of a `pickle.dumps` that fails, and we left that out. A `Pickler` keeps its memory from one `dump` to the next, so it would cancel
tickets that had been written and sent. A leak that an operator can see is better than an early free. (`test_a_pickle_whose_second_handle_is_unavailable_keeps_its_first_for_a_retry`)

**A ticket that nobody got stayed for good, if its maker's host was expelled before it had withdrawn it.** The simulator's oracle excused that as it does a death, and the documents did not.
Withdrawals now pass through an expulsion with the store. A spending that was under way does not, since another worker may be about to try that load again.
(`a_ticket_that_nobody_got_is_withdrawn_when_its_makers_host_returns`)

## An operator's cancel did not wait for a newcomer

One of the model's 20,000 walks from `Nest` with open tickets, which [had been dropped and was restored](test-changes-recovery.md#weaker-for-no-rules-sake-and-restored). A newcomer had an inventory with the ticket in it, and the ticket's end was still on its way there.
`moorings cancel` asked only whether the *keepers* had confirmed, and reported success. The newcomer was then promoted, which voided that message, and for a moment a keeper had a ticket that had ended.
Had the owner died in that moment, the ticket would have loaded again. A worker's cancel always waited for the newcomer, and now an operator's does. (`an_operators_cancel_waits_for_the_newcomer_too`)

## A dead member helped to expel a stranded one

Seed 101765 with `--ambush --plots`, the first 3,000 after [that rule](../decisions/detours.md#a-host-that-reaches-only-the-registry) was written. A node lost the registry and one of its two peers. The other peer said that it doubted that one too, and died.
Nothing made the node try the dead one, so for 30 s it believed in a majority. When the registry came back, it expelled the only other member of the new view.
That time now counts only while leases are being read, since a lapsed lease has the node try its holder. And the verdict is made again on the view in which it is proposed.

**A slow host was reported as silent, and all its values as short of a copy.** An operator's question had 2 s for its whole answer, and a listing of a thousand values took longer at 10 Mbit/s. Every copy was in sync, so no repair began,
and the audit saw groups that stayed short for 37 s. Its judge had at first excused that, until a second reader narrowed the excuse. The 2 s are now for the start of the answer, and for each pause in it. The whole may take 10 s.
(`test_a_slow_host_with_a_long_listing_is_not_taken_for_silent`)

**Probes answered probes.** A probe carries its sender's doubts, and a node probed whoever a message doubted. Where many pairs were cut, that fed itself: seed 602681 (`--aimed --tight`) sent 245,000 messages a second, and seemed to hang.
Only a new doubt now brings a probe at once. The others wait for the next look. Only the time that the seed took gave it away, though storms are the first danger that the user named.
The simulator now has `NoStorm`: in any 5 s a node sends at most 400 messages for each peer and 20 for each action of a worker. The median trial peaks at 2 to 4% of that, and the worst of 4,000 at about half.
It catches this storm, planted again as `ProbeOldDoubts`, in 3 s. Its only alarms were the simulator's own: that driver says `NoRoom` at every try, where the daemon says it once, so those are allowed for.

**One late message that we could not explain.** In the checker's first run after that fix, a message in `crowd` took 6.1 s across a cut. The rest of the Python tests were running beside it, which `make test` never does, and its record was not kept.
We suspected the fix, the overload, and a delay of 6 s that this seed puts on one of the thirds just as the detours are being found. So we made all three worse, on the same code: the same seed, 15 more such cuts with delays at random, and 36 with the delay always on a possible third and begun 0.6 to 1.2 s into the cut,
at load averages of 50 to 217 on 32 cores. Where neither end was delayed, the worst message of any cut took 1.78 s. The test is unchanged.

## From the audit at full load

**A change of sources started all of a repair at once.** Repairs go six at a time for each list of sources. A view that dropped a dead keeper moved the running ones to the new list, one event at a time.
Each so freed a turn in the old list, which started the next value, which was then moved too. So 10,000 pulls queued for the eight connections to the last keeper, and every fetch and backup from it queued behind them: a fetch of 18 bytes
timed out after 10 s. Light loads never showed it, since their repairs were over before the view changed. Repairs now start only at the end of a turn, when all its events have been handled.
With 8,000 values behind a link of 100 Mbit/s, fetches went from up to 10 s and `Timeout` to under 0.05 s. (`test_a_fetch_does_not_queue_behind_a_repair_whose_sources_have_changed`)

**`workers()` left out live workers,** on machines so overloaded that a host acknowledged messages but did not answer a question in 6 s. `moorings workers` named that host, but a program got only the short list.
It now asks again while any host is late, and raises `Timeout` if that lasts.

## From 100,000 more seeds

With the bound on storms in place, 3 of 99,000 fresh seeds failed, for two reasons. A mended seed takes another course, so each also has a scripted test that fails without its fix.

**A storm of views.** After a cut, a node can hear its peers a second or two before they hear it. They took over each group that it opened, found it empty and retired it, and it opened another: 1,000 views a second, most of them barriers.
We had met this corner once before, and had then only shortened the window. The rule now bounds it, however long that is: a node that loses a group within 1 s of opening it rests for 250 ms. Seed 1044544 now writes at most 28 views in a second.

**An expulsion on old testimony.** All doubted a stranded node. Then the cluster split in halves, and the node's own half heard it again, but could not say so. The other half was idle, so it did not notice that its witnesses had gone, and expelled the node as if it were a majority.
For the last 3 s before such an expulsion, a node now probes everyone whose word it counts on.

**Too much in etcd looked like no etcd, on few cores.** With 128 MB of rubbish among the leases, each read made etcd copy all of it. The node read 16 MB before it refused that, and every 250 ms of waiting sent another read.
So `moorings restore` said "no answer", and not what to delete. An answer is now refused by the length that it announces, a range that was too large is not raced, and a timeout after one says so.

**A fix that expelled honest workers.** On two cores, the test that sends senseless requests made a ticket in a node's own name, which nobody could then cancel. The first fix refused any name but the caller's.
But a load that is given up makes its ticket again, under the first maker's name, so every cancelled load had its worker expelled for garbage. The audit saw it within minutes. Only a node's name is refused now.

**`ls` left out a group whose keepers were both hard to reach.** Two of the three runs with a delayed third, made to look for [the late message](#two-from-the-audit-of-the-second-round), showed this instead: 61 and 180 held values were missing from a listing.
We took it that one keeper was cut off, and that the other's answer missed its 2 s through the slow third. Once a late host was no longer taken for silent (2805542), the same three seeds held.

## From seed 3,000,000 on, and two others

**Twins that were none.** In seed 3000927 an owner kept opening twins of a short group. [Bug 14](../bugs/014-sizing-rule.md) has the mend.

**A join that overtook a revocation.** Seed 4102 was the oracle's mistake, as [bug 59](../bugs/059-stranded-worker-keeps-its-handles.md) explains.

**A late free.** Seed 2680 of `--ambush` found it, and it is mended. [Bug 35](../bugs/035-failed-load-spends-ticket.md) has the cause.

## Two failures that we could not repeat

- `only_the_host_behind_a_broken_silent_or_lying_one_goes_back_to_the_source` saw the source send 1.00 copies, where it expects 1.5 to 2, in 2 of 14 runs on an overloaded machine. In 24 more it sent 1.78 for every fault.
  Our guess is that the host behind found the broken one slow, and went to the host ahead of it. The cause was another: the proxy counted bytes over all
  its connections, so its one fault could fall on the zeros of a trial, and the value went through unharmed. That test now counts by connection, and its assertions are the same.
- After the fix for too much in etcd, that test failed once in three runs that shared one core beside a build, and we did not keep its output. Six more passed, three of them again on one core.
  With four copies of it on one core, one run in eight failed: etcd did not answer the test's own request within 10 s, since the nodes kept asking it for all the rubbish. A node now leaves such a range alone for
  three times as long as its read took, and any timeout meanwhile says what to delete. We can't know that the first failure was the same.

## An idle node that never slept

`repairs_without_room_let_the_node_sleep_and_go_on_once_there_is_some` saw 183 wakes in 4 s, where it allows 100, once repairs were reviewed with every chore and idle links were probed. Each of those counted as activity,
which has a host take turns for a window, and a link that awaited an acknowledgement was looked at every 20 ms. Now a review, a bare acknowledgement and a round of the registry start no turns, a probe starts one, and a link is looked at when it could first be doubted. The test is unchanged.

A second reader left four hosts idle, then dropped a value, with and without a pause of one host, and found the memory back each time within 4 s.
That reader also checked the proxy's count by connection: the test's faults, places and assertions are the same, a hold still stops every connection, and a trial is too short to reach the fault. It passed eight times under load.
The test of too much in etcd passed with four copies on one core. The rest after such a read has no test of its own.
