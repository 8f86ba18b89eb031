---
topic: Knowing that it works
summary: "What became of each."
---

# Suspicions

What was suspected and not shown, and what became of it.

## With three copies, a keeper may be replaced by one whose spilled copy is bad

True, and with two copies too: [bug 270](../bugs/270-newcomers-old-spilled-copy.md), which was shown on real processes. A newcomer that found such damage while it filled was also promoted, which went with [bug 9](../bugs/009-read-errors.md).
The other doubt on [that page](../decisions/unreadable-copies.md), that a mended copy could be given up, was true as well: [bug 271](../bugs/271-mended-copy-given-up.md).

## rustix's raw `mmap` passes by the hooks that end RDMA registrations

True: [bug 260](../bugs/260-rdma-registrations-outlive-their-pages.md). A listener on UCX's hooks heard nothing when a draft was sealed or dropped. Nor did it for a fetched array, which is never unmapped at all.
There was no RDMA card on which to see a stale page sent.

## A message of many carried values may starve under a steady stream of puts

True: [bug 481](../bugs/481-puts-starve-a-message.md).

## One open ticket was left over in a run of random faults with no death

Pauses alone could leave one: [bug 480](../bugs/480-a-withdrawal-is-forgotten.md). There is no record of that run, so we can't tell whether this was its cause.

## `gather(send, flush)` can let the flush overtake a send that has not returned

It can, and that is no bug. With a send that waited for its receiver to connect, the flush returned first. But a flush vouches for what *was sent*, and a send that has not returned may yet fail or be cancelled, having sent nothing.
Two threads fare the same. A flush that waited for such sends would hang on a name that nobody has, or on a slow receiver, with no host silent. Once the send had returned, a flush covered it, and the message outlived its sender's host.
[The guide](../../docs/guide/asyncio.md) now says to await the send first.

## Two cases of `tests/handoffs/test_memory_after_faults.py` failed under overload

With four of them and 24 busy loops on one core, one case in eight failed: `test_the_room_of_a_fetch_that_another_thread_has_overtaken_comes_back`. The fault was the test's. It sent to its program by name without waiting for that to connect,
and `send` rightly raised `PeerGone` when Python took longer to start than a send waits for a name. [It now waits](test-changes.md#a-send-to-a-program-that-had-yet-to-connect).
The file's other cases passed there, and with 28 loops on four cores. The first failures' output was not kept, so they may have had another cause.

## A `publish` may be confirmed while the owner is finding out whether a value is lost

True: [bug 790](../bugs/790-a-publish-during-an-inquiry.md).

## `status` may miss a value that several backups lack

True: [bug 792](../bugs/792-status-misses-what-every-backup-lacks.md).

## A read-only spill disk may count as room

True: [bug 793](../bugs/793-a-read-only-disk-counted-as-room.md).

## Spill files may use up a node's descriptors

True: [bug 794](../bugs/794-a-descriptor-for-each-spill-file.md).

## A lossy newcomer that is promoted while it lacks a value may never be replaced

True: [bug 795](../bugs/795-a-lossy-backup-is-never-replaced.md).

## A fork at the limit on mappings aborted its parent once

True: [bug 261](../bugs/261-fork-at-the-limit-on-mappings.md). It happened every time with 20,000 arrays and no mapping to spare, because the heap can't grow there.

## `expel --dead` may never ask an absent host whether it lives

True: questions went only to members. It was mended with [bug 7](../bugs/007-cut-off-host-calls-others-dead.md), and the host's address is now dialled. `test_an_absent_host_that_answers_cannot_be_called_dead` shows it on real processes.

## Closing a worker in the middle of ticket calls left a few open tickets

True of `dumps`, and not of `loads`: [bug 180](../bugs/180-closed-in-dumps.md), which is mended. `test_a_worker_that_is_closed_in_dumps_leaves_no_ticket_but_those_it_gave` shows it.

## `lookup` and `watch` outlast their `timeout` beside a paused node

True, and as [the reference](../../docs/reference/api.md) has always said. Their `timeout` is only how long to wait for a name that nobody has. It is 0 by default, so it could not limit the whole call.
With their own node paused for 8 s and a `timeout` of 0.3 s, each took 8 s, and then gave the right answer. To raise `NotFound` or `PeerGone` sooner would be a guess.
With another node paused, an unknown name took 0.3 s, and a known one's `lookup` 2.2 s, until its other keeper had taken over.

## An outer handle that fails to load may spend the tickets of inner pickles

It does if the pickle is damaged, or if its own code closes the worker. That is no bug: only a load that is interrupted, times out or raises `Unavailable` [can be tried again](../../docs/reference/api.md#tickets), and any other failure may have spent what it had reached.
A restart of the node in the middle spends nothing, as `test_a_pickle_whose_node_restarts_has_not_spent_the_tickets_of_those_inside_it` shows.

## `send(timeout=0)` with 6,000 handles in inner pickles raises `Timeout` on a healthy cluster

It does, and that is no bug. Each such handle needs its tickets confirmed, which took about 1 ms on a busy machine, and a call must end by its timeout, or [a second](../bugs/433-inner-pickle-ignores-the-timeout.md).
It raised after 1.2 s and had sent nothing. With no timeout it took 4.4 s. The 914 tickets that it had made stayed, as those of [any send that fails](../bugs/228-second-pickling-leaks.md) do.

## A name that is given back unanswered stays with a worker that was told it had lost it

True, and mended with [bug 445](../bugs/445-a-late-claim.md). `test_a_name_is_free_once_it_is_given_back_unanswered_and_its_holder_told` shows it on real processes.

## Three hosts, of which one has been expelled, count as two for a take-over

True: [bug 801](../bugs/801-an-absent-host-is-not-counted.md).

## A worker whose node is stopped for part of its pause may not be expelled

True: [bug 800](../bugs/800-a-nodes-pause-spares-its-worker.md).

## A restart leads to bug 350, and a quorum counts ended nodes as agreeing

Neither gave a wrong answer. Of three real hosts, one was cut off, the registry lost a `publish` on the other two, and one of those was killed and the other paused.
The dead one was restarted once or twice, with its `.members` file or without, and once the paused one was expelled too. No `lookup` gave the older edition, on the first host or the new node, and no `unpublish` removed it. They timed out.

A node that has ended counts only among those that are told of a change, never among those that are heard. So with one host of three dead and one silent, neither a `publish` nor a take-over went through, in four runs.
One that ends between the two steps knows as little as one that was told and then killed, which is the case above.

## One dead member of etcd, with slow reads, keeps `published` unavailable

Not seen. With 300 names, the leader of three was killed or paused, and every answer of the others delayed by 0.1 s to 1 s. `published` took four times the delay, as it did with all three well.
Only the first call after the loss took longer, 1.8 s at most. More names than fit one page were not tried.

## The items of a Dask queue raise `Expelled` after the scheduler's node restarts

They do, and that is no bug. The scheduler holds them as any worker holds its handles, through its node, and the error is the promised one. [The guide](../../docs/guide/dask.md#limits) said so of datasets, and now names queues, variables and metadata too.

## A passing error makes a lasting `LostHandle`

True of a queue's item ([bug 780](../bugs/780-a-passing-fault-loses-a-queues-item.md)), a spilled result ([781](../bugs/781-a-spilled-result-loses-its-handle.md)), a result's receiver ([782](../bugs/782-a-result-is-copied-to-a-host-whose-node-is-away.md)) and a task's exception ([783](../bugs/783-a-handle-in-a-tasks-exception.md)). The value that once stayed stored afterwards was probably [bug 788](../bugs/788-a-dropped-carried-handle-stays-saved.md).

## Four doubts about the Python client

Each was true: `mpi4py.futures` ([bug 784](../bugs/784-mpi4py-futures-results.md)), `fetch_many` of a stand-in ([785](../bugs/785-stand-ins-are-not-taken-for-handles.md)), a swapped long double ([786](../bugs/786-swapped-arrays-in-messages.md)), and the thread of each `aio.Worker(worker)` ([787](../bugs/787-an-asyncio-wrapper-keeps-a-thread.md)).

## A refused restore may have removed records, two may remove each other's, and the sweep may skip a newcomer's view

All true: bugs [1060](../bugs/1060-a-refused-restore-has-removed-records.md), [1061](../bugs/1061-two-restores-over-a-rival-view.md) and [1062](../bugs/1062-a-sweep-skips-a-newcomers-view.md).

## An interrupted `restore --without` may make a later one ignore an `unpublish`

True: [bug 1063](../bugs/1063-an-interrupted-restore-vouches.md).

## In seed 100842 a newcomer whose copy has just gone bad replaces a good keeper

It does, and that is no bug: statement 4 of `oracle/damage.rs` is too strict. `moorings-sim replay 100842 --damage --ambush --actions 1500` ends with "went from 2 good copies to 1", as it did on `76aa8d6`.

| seconds | what happens |
| --- | --- |
| 58.919 | n11 is named to replace n8, of which the owner, n9, has heard nothing since 56.227. |
| 58.928 | n11 has pulled a good copy, and says `Synced`. That is true, and is held up on the link. |
| 59.581 | The copies on n8 and n11 go bad. Both are read at once, and both hosts say `Lacks`, which is held up too. n8 has mended its own by 59.588. |
| 59.836 | The owner has just had the `Synced`, and neither `Lacks`. n11, which is still mending, replaces n8. |

The owner has heard the same as if nothing had been damaged, and then it must replace n8. Asking again would not help, since a copy can go bad behind the last answer too.
The oracle excuses damage that nobody has read, but not damage whose news is on its way. So it would pass this step if n11 had not read its copy, which is worse, or if the copy had gone bad just after the step.

No value is lost and no answer is wrong. The owner's copy stays good, and the one that is missing was taken by the disk, as any keeper's may be until it is mended ([limits](../../docs/reference/limits.md)).
[The promise](../../docs/reference/promises.md) that a keeper loses its place "only to a replacement that has everything" holds as of the replacement's `Synced`. It does not at the instant of the step, and no protocol could make it.
In a throwaway build where this one check only printed, it printed once. n11 had a good copy again at 59.946, 110 ms after the step, a later fetch gave the right bytes, and the seed passed every other check.

The oracle is unchanged, so this seed still fails, also in the `--damage` run of [CONTRIBUTING.md](../../CONTRIBUTING.md), and is not in `failed_seeds.txt`.
An exact check would count a newcomer's copy that went bad after it had sent its `Synced`, unless the owner had its `Lacks` when it asked for the step.

Seed 101625, with the same options, fails the same check for the same cause: "went from 1 good copies to 0". The newcomer, n5, says `Synced` at 30.701, which is true. At 30.741 its copy goes bad, and the owner, n6, finds that its own is bad too.
At 30.744 the step lands that replaces the expelled n7, which has the only good copy. So here, unlike in 100842, the value is lost, as it would have been if the same two copies had gone bad 4 ms later.
The replay does not show when the owner's request left for the registry, and the seed was not run on past that check. It still fails too.

**Later.** A change to the simulator's actions gave every seed another run, and two of those in `make test` failed this check. So it now counts a newcomer's copy that was found bad after the owner had its `Synced`,
unless the owner had its `Lacks` when the step left for the registry. That is a little stricter than the exact check above. One of the two seeds then still failed, and was right to:
the owner had planned the step behind a renewal of its lease, heard `Lacks`, and sent it 4 ms later all the same. A `Lacks` from a newcomer now takes back a view that has yet to be sent.

## Not settled

Testers had no time for these. Each comes from reading, unless it says otherwise.

- A forged entry of the annals would stop a node from copying older ones. No fault was injected while a restore files them.
- Several late calls about one name, each landing during another pass of a restore, could outlast the four passes of [bug 518](../bugs/518-a-restore-passes-over-a-changed-name.md).
- A restore may make a member adopt a lost view from a newcomer while another writes one. An etcd that is split by `--force-new-cluster` was not tried.
- A damaged name that a restore leaves out, because a host has just joined, may never be told to its worker.
- A sweep may skip a confirmation if a discard's id is used again meanwhile. A restore that sees a ticket half saved may note only some of its groups.
- A removal's revision is no part of a restore's horizon.
- A stand-in's first load probably ignores `fetch(timeout=)`.
- A machine that is cloned while it runs has its original's seat, so a namesake skips the watch of bug 743.
- A ticket's `ttl` stands still while its node is paused. About 70,000 closed groups that each keep one value would pass etcd's limit on a request.
- A host that is shut off and alone may open no groups. `restore` can't run if every surviving node knows that it was expelled. Nodes that share a spill disk each count its room.
- Seen: on starved cores a host that forwards for others nearly runs out of files, as in bug 89. Sockets that are still shaking hands are not counted.
- A forged lease makes a restore take a claim for lost.
- A user's quota on the spill disk is probably not noticed until a write fails.
- `os.system` in another thread can leave our stand-in for the handler of SIGINT in place. Ctrl-C still worked, 40 times of 40.
- A `restore --without` that fails in its second pass has expelled that host already, but says only to try again. Pulls don't check the token of bug 951.
- A shut-off keeper that lives ranks like a dead one, and may be replaced first.
- Seen once: repairing 600,000 values of 100 bytes took 10 to 12 s, at the edge of P22.
- Seen twice: during random pauses and cuts, `expel --dead` said that a killed node still renewed its lease.
- Seen once: `joblib.Memory` on a handle left its value stored, and so did a failed shuffle in memory, 3 s later. A DataFrame's `convert-string` probably turns a column of handles into text.
- Two Dask clusters on two Moorings clusters in one process may share one worker. The fix of bug 1022 does not cover a Dask worker with a `data` mapping of its own.
- Seen once: `test_an_absent_host_that_answers_cannot_be_called_dead` failed, and its output was not kept. It then passed 175 times on a crowded core.
- Half-written aimed puts may hold turns further down a line, as in [bug 106](../bugs/106-waiting-threads-take-the-gil.md).

The simulator never empties or restores the registry, undoes a drain or suspends a whole job, and its oracle would not catch the chain of cuts in [bug 345](../bugs/345-ended-stranding-shortens-the-next.md).
