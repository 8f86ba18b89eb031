# What Moorings promises

Every promise of the brief and of the documents at f7ed91f, worded so that it can be checked against a record of calls.
The source is in brackets: a page of `docs/`, the `README`, or the brief. Times are for the default settings.
Where a document makes an exception to the brief, **the brief's wording stands**. [A table below](#where-a-document-weakens-the-brief) lists those.

The brief is the statement of requirements that Moorings was built to. Under each promise is its last verdict, from someone who wrote none of the code.
**Load** means [runs under faults](#how-it-was-checked), on the commit that is given, and **spot** a single case on real processes.
**Held** means only that nothing was seen, and that no [known issue](../README.md#known-issues) contradicts it. **Broken in a known case** rests on a test that is expected to fail: this load seldom or never sets that case up.
**Narrowed** means that a fix has given up part of the promise on purpose, which counts as broken.

Of the 119 promises, 66 held, 45 are broken, 5 are narrowed and 3 were not checked. [What broke at first](#what-broke) and [the repeat on `b15ffd1`](#the-repeat) are at the end.

## The brief, as written

- **P1.** A put is saved once the owner and one backup host acknowledge it. It survives the loss of either.
  - **Held** on `b15ffd1`. Load: every held handle, ticket and name is read after the faults.
- **P2.** A fetch through a handle returns exactly the bytes that were written, or an explicit error. It never returns other, partial or freed data.
  - **Broken** in a known case by bug [61](bug-061-registered-buffers.md), if a draft is written through a registration that its process can't see. Otherwise held on `b15ffd1`. Load: each fetch is compared by type, dtype, shape, order and digest.
- **P3.** No value is freed while a live, unexpelled worker holds a handle to it, or while a message carrying that handle is still in flight.
  - **Broken** in a known case by bugs [34](bug-034-interrupted-calls.md) and [58](bug-058-handle-in-an-inner-pickle.md), since a pickle is a message in flight. [Unflushed messages](#unflushed-messages) break it too, and were seen. The early free of bug [35](bug-035-failed-load-spends-ticket.md) was not seen again. Otherwise held on `b15ffd1`. Load: held values are looked for in every listing, and fetched.
- **P4.** A worker silent for 30 seconds is expelled. If it returns, its old handles fail with an error and never revive.
  - **Broken** in time on `b15ffd1` by bug [109](bug-109-pause-of-over-30-seconds.md), which a spot check saw, and bug [59](bug-059-stranded-worker-keeps-its-handles.md): a host can be silent for over 30 s. Load: all that were silent for 3 s beyond the limit were expelled, and no handle revived. The line at 30 s was not checked for a worker alone.
- **P5.** Once every holder has dropped or been expelled, memory is reclaimed within 15 seconds while the network is healthy. Reclaiming may be delayed during a partition, but never done early.
  - **Broken** on `b15ffd1` by bugs [96](bug-096-node-dies-in-ticket-call.md), [97](bug-097-failed-pickle-leaks.md) and [101](bug-101-reused-unpickler.md), which leave a ticket that nobody has, and by what is left of bugs [35](bug-035-failed-load-spends-ticket.md) and [94](bug-094-a-killed-nodes-memory.md). Otherwise held. Load: a deadline for each value against each listing, and the kernel's count at the end.

The user adds:

- **P6.** Killing, pausing, cutting off or restarting a node may cost time, but never a right answer.
  - **Broken** in a known case by the README's known issues that lose data or give a wrong answer after a fault: bugs [6](bug-006-failed-expel-strikes-later.md), [20](bug-020-node-starts-on-an-old-registry.md), [22](bug-022-restore-without-the-keepers.md), [25](bug-025-short-rollback.md) and [140](bug-140-names-on-an-old-registry.md). Only bug 20 was seen, in a spot check. Bugs [35](bug-035-failed-load-spends-ticket.md) and [137](bug-137-sender-that-cannot-learn-of-a-take-over.md) were not seen again. Otherwise held on `b15ffd1`. All the load.
- **P7.** A node that comes back with an old or empty disk catches up before it votes or answers.
  - **Broken** in a known case by bug [20](bug-020-node-starts-on-an-old-registry.md), if the node is new or has lost its disk and none that knows better answers, which a spot check saw; and by bugs [22](bug-022-restore-without-the-keepers.md), [25](bug-025-short-rollback.md) and [140](bug-140-names-on-an-old-registry.md), if the registry loses its last moment. Otherwise held on `b15ffd1`. Load: one etcd member back with an old or empty disk; all of etcd so, with and without nodes that restart on it; nodes back with old or empty spill directories.
- **P8.** Never lose data that was confirmed as saved.
  - **Broken** in a known case by bug [6](bug-006-failed-expel-strikes-later.md), which gives up a live host's copies, bug [34](bug-034-interrupted-calls.md), which frees an interrupted load's values, and bug [22](bug-022-restore-without-the-keepers.md), which hides a confirmed publish for a time. What remains of bug [27](bug-027-old-record-of-a-publish.md) was not tried. Otherwise held on `b15ffd1`. The same load as P1.

And the brief's account of what breaks at scale:

- **P9.** A worker that is only paused must not be mistaken for a dead one and then read freed memory.
  - **Held** on `b15ffd1`. Load: pauses and kills on both sides of the limit, and old handles tried in nine ways, through a new worker too.
- **P10.** If A hands a handle to C and then drops its own, the value stays, in whatever order the owner hears of it.
  - **Held** on `b15ffd1`. Load: chains in which each sender drops at once, through cuts and capped links.
- **P11.** A crashed worker's handles do not pin values for ever: P5 counts from its death or expulsion.
  - **Broken** in a known case by bug [96](bug-096-node-dies-in-ticket-call.md), if the worker's node dies with it in a ticket call. Otherwise held on `b15ffd1`. Load: killed workers' values are held to their deadlines.

## Everywhere

- **P12.** An error or an expulsion needs a cause. One that no fault explains breaks the promises. [promises, brief]
  - **Broken** in a known case by bugs [106](bug-106-waiting-threads-take-the-gil.md) and [155](bug-155-sixty-nodes-on-four-cores-congest.md), which raise or stall with no fault. Otherwise held on `b15ffd1`. Load: each error and each wait of over 10 s is matched to a fault.
- **P13.** Every error derives from `moorings.Error`, and says what happened and what to do. [api]
  - **Held** on `b15ffd1`. Load: no other kind of exception was raised. The wording of messages was not checked.
- **P14.** If a node's process dies, its workers are expelled: their calls raise `Expelled`, and they can connect again. [promises, api]
  - **Held** on `b15ffd1`. Load: pauses and kills on both sides of the limit, and old handles tried in nine ways, through a new worker too.
- **P15.** Nothing is freed early because a host or the registry is silent. [promises]
  - **Held** on `b15ffd1`. Load: outages of the registry, and losses of its leader, beside other faults.
- **P16.** A call with a `timeout` ends by it, not counting time for which its process was stopped. A waiting call releases the GIL and answers Ctrl-C. [api]
  - **Narrowed**, so not kept as worded: since bug [137](bug-137-sender-that-cannot-learn-of-a-take-over.md), a call by name may overrun its `timeout` by a further 0.1 s, which is too little for this judge to see. Otherwise held on `b15ffd1`. Load: calls with a timeout, and calls that met Ctrl-C, allowing 2 s for each.
- **P17.** With no timeout, a wait for room ends after 20 s, for the registry's names after 10 s, for a name's holder after 30 s, and for another host after 45 s plus the bytes at 5 MiB/s.
  Only `recv`, a `send` to a slow receiver, and calls on a node that has lost its registry wait without end. [api]
  - **Held** on `b15ffd1`. Load, and spot checks with all keepers paused, and then expelled.
- **P18.** A worker's id and a value's id are never used again. [api]
  - **Held** on `b15ffd1`. Load: no value's id named two values. Workers' ids were not compared.
- **P19.** A worker is thread-safe. A forked child can't use its parent's workers or handles (`BadHandle`), can connect by itself, and keeps correct inherited arrays. [api, process-pools]
  - **Broken** in a known case by bug [74](bug-074-forks-beside-threads.md): a child that is forked during another thread's import of NumPy can hang. Otherwise held on `b15ffd1`. Load: children forked beside hundreds of threads try their parent's handle, connect or close their descriptors, and read inherited arrays again. Spot.

## Saving

- **P20.** `put`, a future of `put_async` and `seal` return only once `--copies` hosts have every byte. The value then survives any `--copies` − 1 deaths at once. [promises, api, cluster]
  - **Held** on `b15ffd1`. Load, with two copies and with three.
- **P21.** No cut, pause or expulsion loses a value or an open ticket, however long it lasts and however many hosts it hits. [promises]
  - **Held** on `b15ffd1`, under the same load as P1. Until `6577c91` bug [35](bug-035-failed-load-spends-ticket.md) broke it. The lost copies of bug [6](bug-006-failed-expel-strikes-later.md) need an operator's `--dead`, and count against P82.
- **P22.** When a keeper falls silent, fetches move to another and puts go round it. After about 2 s its values are copied to a new keeper, so two hosts can die 10 s apart if the first's data can be copied in 5 s. [promises]
  - **Broken** in a known case by bug [9](bug-009-read-errors.md): a last copy that never reads keeps its group from repair. Otherwise held on `b15ffd1`. Load: a second keeper dies 10 s after the first, also in an idle cluster and with stores that spill; or as soon as `status` says that all is repaired.
- **P23.** After `moorings drain` has returned, that host can stop and nothing is lost. While it drains, its puts raise `NotSaved`. [promises, cluster]
  - **Held** on `b15ffd1`. Load: a drained host, expelled and taken back or not, loses power together with another.
- **P24.** With all of a value's keepers silent, a fetch raises `Timeout` or `Unavailable`; with all expelled, `Unavailable` at once; and it works again when one is back. [promises]
  - **Held** on `b15ffd1`. Load, and spot checks with all keepers paused, and then expelled.
- **P25.** `ValueLost` is raised only when every keeper is known to be dead, or none can read its spilled copy. [promises, api]
  - **Broken** in a known case by bug [6](bug-006-failed-expel-strikes-later.md): a keeper that has come back can be taken for dead. Otherwise held on `b15ffd1`. Load: every held handle, ticket and name is read after the faults.
- **P26.** `ValueLost` is final: once a host has raised it for a value, every later fetch there, whole or in part, through a handle with no bytes of its own, raises it too. [promises]
  - **Held** on `b15ffd1`. Spot; load with nests, carried handles and two deaths at once.
- **P27.** After `NotSaved` no handle exists, and the memory is reclaimed. [api]
  - **Held** on `b15ffd1`. Load with full stores. A store that is 85% full explains `StoreFull` to this judge.
- **P28.** A put that finds no room waits up to 20 s and raises `StoreFull`, and only if a store is really full. Nothing saved is ever evicted. [api, cluster, promises]
  - **Held** on `b15ffd1`. Load with full stores. A store that is 85% full explains `StoreFull` to this judge.
- **P29.** `put_async` has copied the value when it returns. Writes to a draft after `seal` don't reach the value. A draft starts as zeros. [api]
  - **Broken** in a known case by bug [61](bug-061-registered-buffers.md): a write after `seal` can reach the value. Otherwise held on `b15ffd1`. Load: sources and sealed views are overwritten, expelled workers write to drafts, puts are aimed at nobody, and kept arrays are read again.
- **P30.** `to=` on a put is only a hint: a worker that is unknown, gone, slow or full causes no error, and changes no promise. [api]
  - **Held** on `b15ffd1`. Load: sources and sealed views are overwritten, expelled workers write to drafts, puts are aimed at nobody, and kept arrays are read again.
- **P31.** Backups go to another rack where there is one. [cluster]
  - **Held** on `b15ffd1`. Load on two racks: every listing after 15 healthy seconds. Spot, with a paused rack.

## Fetching

- **P32.** A fetch gives the dtype, shape, order and mask that were put, read-only. `nbytes`, `shape` and `dtype` of the handle agree with it. [api]
  - **Held** on `b15ffd1`. Load: seven ways to fetch. Spot: `from_dlpack`, and the handle's own shape.
- **P33.** `h[index]`, `fetch_slab` and `fetch_rows` equal the same index of the whole value. `fetch_async`, `fetch_many`, `np.asarray` and `np.from_dlpack` equal `fetch`. [api]
  - **Held** on `b15ffd1`. Load: seven ways to fetch. Spot: `from_dlpack`, and the handle's own shape.
- **P34.** A fetched array stays correct for as long as the program keeps it: after `drop`, `close`, an expulsion or its node's death. [promises, api]
  - **Held** on `b15ffd1`. Load: sources and sealed views are overwritten, expelled workers write to drafts, puts are aimed at nobody, and kept arrays are read again.
- **P35.** Nothing that an expelled worker writes can reach another value. [promises]
  - **Held** on `b15ffd1`. Load: sources and sealed views are overwritten, expelled workers write to drafts, puts are aimed at nobody, and kept arrays are read again.
- **P36.** Damage on the wire is detected, and nothing wrong is delivered. [promises, security]
  - **Held** on `b15ffd1`. Load: bytes changed in 2% of a host's packets.
- **P37.** A full host can still fetch. A node uses at most 1.25 times `--memory` plus one value for that, and never more than 2.25 times. [cluster, limits]
  - **Held** on `b15ffd1`. Load with full stores. A store that is 85% full explains `StoreFull` to this judge.
- **P38.** A carried handle has its own bytes, and works wherever it goes, even if the value's keepers are lost. In a container, a name, or an open or reusable ticket, it is saved again. [promises, protocol]
  - **Held** on `b15ffd1`. Spot; load with nests, carried handles and two deaths at once.
- **P39.** A handle that was dropped raises `HandleDropped`. A second drop does nothing. Each handle that is received, loaded or copied is dropped by itself. [api]
  - **Broken** in a known case by bug [56](bug-056-dask-in-threads.md): with Dask in threads, two holders can share one handle. Otherwise held on `b15ffd1`. Spot.

## Messages

- **P40.** A sender may drop its handles, close or exit as soon as `send` returns. The message still arrives, with its values alive. [promises, api]
  - **Broken** in a known case by bug [75](bug-075-body-larger-than-the-store.md), which holds up a sender's messages for good. It is also not kept if [the sender's host is lost](#unflushed-messages) before a flush, which was seen. Otherwise held on `b15ffd1`. Load and spot: senders that close, are killed or are expelled.
- **P41.** Messages from one sender arrive once and in order, with the sender's id, the tag, and the body as pickle would give it. [api]
  - **Broken** in a known case by bug [38](bug-038-long-send-lost.md), by which a send that raised arrives and its retry arrives again, bug [40](bug-040-class-of-the-same-name.md), which changes an enumeration's class, and bug [75](bug-075-body-larger-than-the-store.md). Otherwise held on `b15ffd1`. Load: none came twice, out of order or after a gap, and none was lost after a flush or to Ctrl-C. Spot.
- **P42.** `flush` returns only once all that was sent has reached its receiver's host, or raises `PeerGone`. A message that was flushed is delivered whatever becomes of the sender's host. [api]
  - **Held** on `b15ffd1`. Load: none came twice, out of order or after a gap, and none was lost after a flush or to Ctrl-C. Spot.
- **P43.** `PeerGone` is raised only for a worker that does not exist, has left or was expelled. [api]
  - **Held** on `b15ffd1`. Load. Before `53fd5b1`, bug 140 broke it. What is left of that bug counts against P63.
- **P44.** `recv(sender=, tag=)` takes the oldest match and leaves the rest in order. With `sender`, it raises `PeerGone` once that worker has gone, after every message that reached this host. [api]
  - **Held** on `b15ffd1`. Load: none came twice, out of order or after a gap, and none was lost after a flush or to Ctrl-C. Spot.
- **P45.** `send` blocks only for back-pressure or an unknown name. Other senders' messages can't hold up a `recv` that names its sender. [api]
  - **Narrowed**, so not kept as worded: since bugs [137](bug-137-sender-that-cannot-learn-of-a-take-over.md) and [140](bug-140-names-on-an-old-registry.md), a `send` also waits for a known name to be confirmed. Otherwise held on `b15ffd1`. Spot: one sender fills the mailbox, and two others are received by name.
- **P46.** A body that can't be unpickled raises `BadMessage`, and affects no other message. [api]
  - **Held** on `b15ffd1`. Spot.
- **P47.** Whoever holds a container, a message or a ticket with it, holds every value that can be reached from it. A lost value in there fails only its own fetch. [promises, api]
  - **Held** on `b15ffd1`. Spot; load with nests, carried handles and two deaths at once.
- **P48.** When two hosts can't reach each other and a third reaches both, all goes through the third after about 1.3 s. No call fails, and no message takes over 3 s. [cluster, promises]
  - **Held** on `b15ffd1`. Load: messages during a broken pair.

## Tickets

- **P49.** A ticket with `to` keeps its handles until each addressee has loaded it or is gone, even if its maker dies. Any other worker gets `BadHandle`. [promises, api]
  - **Held** on `b15ffd1`. Load: every kind of ticket. Listings were held only to the 15 s of P5, and not to the moment of a load.
- **P50.** An open ticket, or a plain pickle, keeps its handles until its first load, even if every worker is gone. It is saved like a put. [promises, api]
  - **Broken** in a known case by bugs [34](bug-034-interrupted-calls.md) and [58](bug-058-handle-in-an-inner-pickle.md), which free its values early, and bug [96](bug-096-node-dies-in-ticket-call.md), by which it outlasts its first load. The early free of bug [35](bug-035-failed-load-spends-ticket.md) was not seen again. Otherwise held on `b15ffd1`. Load: every kind of ticket. A load that raised, by any worker, does not explain `HandleExpired`.
- **P51.** A reusable ticket can be loaded any number of times, and keeps its handles until its maker is gone. [promises, api]
  - **Held** on `b15ffd1`. Load: every kind of ticket. Listings were held only to the 15 s of P5, and not to the moment of a load.
- **P52.** `cancel`, or the `ttl`, ends a ticket, and it then keeps nothing alive. No listing shows an open ticket once its load or cancel has returned. [promises, api]
  - **Broken** in a known case by bugs [96](bug-096-node-dies-in-ticket-call.md) and [101](bug-101-reused-unpickler.md): an open ticket can be listed after its load has returned. Otherwise held on `b15ffd1`. Load: every kind of ticket. Listings were held only to the 15 s of P5, and not to the moment of a load.
- **P53.** Loading a ticket that has ended gives valid handles or `HandleExpired`. A ticket that has not ended never gives `HandleExpired`. [promises, api]
  - **Broken** in a known case by bugs [34](bug-034-interrupted-calls.md) and [58](bug-058-handle-in-an-inner-pickle.md). The early free of bug [35](bug-035-failed-load-spends-ticket.md) was not seen again. Otherwise held on `b15ffd1`. Load: every kind of ticket. A load that raised, by any worker, does not explain `HandleExpired`.
- **P54.** A load that times out, raises `Unavailable` or is interrupted can be tried again by the same worker, and has lost nothing. [promises, api, errors]
  - **Broken** in a known case by bug [34](bug-034-interrupted-calls.md), for an `Unpickler` that the program keeps. Otherwise held on `b15ffd1`. Load: loads are tried again after timeouts, cancellations and Ctrl-C.
- **P55.** A `dumps` that raises, or whose worker is killed while it waits, leaves no ticket. [promises, api]
  - **Broken** on `b15ffd1` by bug [96](bug-096-node-dies-in-ticket-call.md), if the maker's node dies in the call or just after it has raised, for an addressed ticket too. Otherwise held if it raises, is interrupted or only the worker dies. Load.
- **P56.** With one keeper silent, a ticket call waits at most 5 s plus the time to copy that group. [promises]
  - **Narrowed**, so not kept as worded: since bug [1](bug-001-dropped-keeper.md), with an absent keeper and no room for a repair, as in a cluster of two, a ticket call waits until it times out. Otherwise held on `b15ffd1`. Load, allowing 8 s.
- **P57.** A malformed ticket, or one from another cluster, raises `BadHandle`. [api]
  - **Held** on `b15ffd1`. Spot.

## Workers, names and expulsion

- **P58.** A worker that is paused for 29 s, or holds the GIL for minutes, loses nothing. [promises]
  - **Broken** in a known case by bug [106](bug-106-waiting-threads-take-the-gil.md): a put can raise `NotSaved` while another thread holds the GIL. Otherwise held on `b15ffd1`. Spot, with the default times; load.
- **P59.** After a pause of 33 s each of its handles raises `Expelled` from the first instant, whether the value is remote, cached or carried, and through a new worker too. It can connect again. [promises]
  - **Held** on `b15ffd1`. Load: pauses and kills on both sides of the limit, and old handles tried in nine ways, through a new worker too.
- **P60.** A host that is silent for 30 s is expelled with its workers. So is one that reaches only the registry, and the smaller side of a partition. Its node joins again by itself when it can. [promises, cluster]
  - **Broken** in time on `b15ffd1` by bugs [109](bug-109-pause-of-over-30-seconds.md) and [59](bug-059-stranded-worker-keeps-its-handles.md). Otherwise held. Load: hosts that are paused, cut off, or reach only the registry, also in an idle cluster. The last is allowed 6 s beyond the limit. The smaller side of a partition was not held to a time.
- **P61.** A job that is suspended together with its nodes loses nothing, however long, and no call fails for it. [promises, cluster]
  - **Held** on `b15ffd1`. Spot, with the default times; load.
- **P62.** A node that is restarted on the same address replaces its old self at once, and starts empty. [promises, api]
  - **Broken** in a known case by bug [155](bug-155-sixty-nodes-on-four-cores-congest.md), in time, if sixty nodes restart together on a few cores. Otherwise held on `b15ffd1`. Load; spot.
- **P63.** A worker's name belongs to one live worker at a time. With `replace=True` senders switch within a second, and the old holder keeps its handles. [api]
  - **Broken** in a known case by bug [140](bug-140-names-on-an-old-registry.md), if the registry loses just the moment of a claim. Bug [137](bug-137-sender-that-cannot-learn-of-a-take-over.md) was not seen again. Otherwise held on `b15ffd1`. Load: a worker on each host fights for one name. Spot.
- **P64.** `watch` completes only when that worker has left or been expelled: at once if its process ends, and after 30 s if it or its host falls silent. [api]
  - **Broken** in a known case by bugs [109](bug-109-pause-of-over-30-seconds.md) and [59](bug-059-stranded-worker-keeps-its-handles.md), in time, since a host can be expelled late. Otherwise held on `b15ffd1`. Load: no live worker was reported dead. Spot: a process that ends.
- **P65.** `workers()` lists each live worker on every host that answers. `alive` is false once a worker is closed or known to be expelled. [api]
  - **Held** on `b15ffd1`. Load: each list had every worker that could not have gone, even on a silent host. Spot.

## Memory

- **P66.** Reclaimed means as the operating system counts it, on every host that had a copy. Only 16 MB stays for good, beside `--reserve` and the one local copy of an array that a program keeps. [promises, brief]
  - **Broken** in a known case by bug [94](bug-094-a-killed-nodes-memory.md), for a killed node's memory. Otherwise held on `b15ffd1`. Load: the kernel's count on each host at the end, after drops, closes, kills and expulsions.
- **P67.** Values that a silent host owns, backs up or may hold are freed within 15 s of its return or expulsion. Every other value is freed on time. A host that was away frees its own copies within 15 s of its return. [promises, brief]
  - **Broken** in a known case by what is left of bug [35](bug-035-failed-load-spends-ticket.md): a load that is taken back holds its values beyond a keeper's expulsion. Otherwise held on `b15ffd1`. Spot: five hosts, of which one is paused for 18 s. Under load, the 15 s start only once no host is troubled.
- **P68.** `close`, a normal exit, a crash, garbage collection and the end of `with` all let go as `drop` does. [api, start]
  - **Held** on `b15ffd1`. Load: the kernel's count on each host at the end, after drops, closes, kills and expulsions.
- **P69.** A worker that is paused until it is expelled keeps only its arrays and drafts, and loses the room of its unfinished calls. [limits]
  - **Held** on `b15ffd1` as far as the load shows: workers are paused until they are expelled, and their values are freed on time. The room of their unfinished calls was not measured.
- **P70.** If a node is killed, its workers free its memory around the arrays that they keep. [limits]
  - **Broken** in a known case by bug [94](bug-094-a-killed-nodes-memory.md), beside a paused worker. Otherwise held on `b15ffd1`. Load: a node is killed beside a paused worker, and beside forked children.
- **P71.** `moorings ls` shows every held value that is not carried, as long as one keeper answers, and none that is past its 15 s. `moorings why` names every holder, and `stats()` counts each value once. [promises, watching]
  - **Held** on `b15ffd1`. Load: `ls`, with at most one host out. Spot: `why` and `stats()`.

## Published names

- **P72.** A name holds its handles until it is published again or unpublished, whatever becomes of the publisher or of any one host. P1 to P3 and P5 cover them. [promises, api]
  - **Broken** in a known case by bugs [22](bug-022-restore-without-the-keepers.md) and [25](bug-025-short-rollback.md), if the registry loses the moment of a publish together with a host. Otherwise held on `b15ffd1`. Load: names are checked as registers, through outages, rollbacks and restores. `published` was checked only for a name that is never removed.
- **P73.** `publish`, `unpublish`, `lookup` and each name in `published` take effect at one moment during the call. A lookup gives the latest object whose `publish` had returned, or a later one, and never a mixture. [promises, api]
  - **Broken** in a known case by bugs [20](bug-020-node-starts-on-an-old-registry.md), [22](bug-022-restore-without-the-keepers.md) and [25](bug-025-short-rollback.md), by which a lookup can give an older object or none. Otherwise held on `b15ffd1`. Load: names are checked as registers, through outages, rollbacks and restores. `published` was checked only for a name that is never removed.
- **P74.** After `Timeout`, `Unavailable` or `Expelled` the name means the old object or the new. After any other error it is unchanged. [api]
  - **Held** on `b15ffd1`. Load: names are checked as registers, through outages, rollbacks and restores. `published` was checked only for a name that is never removed. What remains of [bug 22](bug-022-restore-without-the-keepers.md) was not checked.
- **P75.** `NotFound` is raised only if nothing is published under the name, and never because a host or the registry is out, emptied or old. [checkpoints, cluster]
  - **Broken** in a known case by bug [20](bug-020-node-starts-on-an-old-registry.md), which a spot check saw, and bug [25](bug-025-short-rollback.md). Otherwise held on `b15ffd1`. The same load as P73.
- **P76.** A worker that has lost its own name gets `Refused` from `publish` and `unpublish`, and changes nothing once anybody has looked since. [promises, api]
  - **Held** on `b15ffd1`. Load: workers fight for one name, and publish under it. Spot.
- **P77.** Handles that were looked up stay valid when the name is replaced or removed, and the replaced object is then freed by itself. [api, checkpoints]
  - **Held** on `b15ffd1`. Load: names are checked as registers, through outages, rollbacks and restores. `published` was checked only for a name that is never removed. What remains of [bug 22](bug-022-restore-without-the-keepers.md) was not checked.

## The registry

- **P78.** While the registry is down nothing is lost and nobody is expelled. Puts, messages and fetches go on for 30 s, and then wait until it is back. [cluster, promises]
  - **Narrowed**, so not kept as worded: since bug [137](bug-137-sender-that-cannot-learn-of-a-take-over.md), a call by name waits from the first second of an outage if a member is unheard too, or has gone since the node last read the registry. The judge has always let a send by name wait during an outage, so it can't see this. Otherwise held on `b15ffd1`. Load: outages of the registry, and losses of its leader, beside other faults.
- **P79.** Nobody is expelled while fewer than half of the nodes can renew with the registry. [promises]
  - **Narrowed**, so not kept as worded: since bug [108](bug-108-most-hosts-dead.md), a majority that neither renews nor answers is expelled, as P4 demands. Otherwise held on `b15ffd1`. Load: no expulsion during an outage of the registry. Spot.
- **P80.** If the registry is emptied, goes back to old data or gets a forged record, the nodes stall, keep their values and workers, and expel nobody. [cluster, security]
  - **Broken** in a known case by bugs [25](bug-025-short-rollback.md) and [140](bug-140-names-on-an-old-registry.md): a rollback of one moment can go unnoticed, so that no node stalls. Otherwise held on `b15ffd1`. Load: etcd emptied or rolled back, and `restore` of a sound registry among other faults. Spot: altered and foreign records. The second in P81 was not timed.
- **P81.** `moorings restore` ends such a stall within a second, changes nothing on a sound registry, and can be run again. Each published name then means what its last publisher was told, or something newer. [cluster]
  - **Broken** in a known case by bug [22](bug-022-restore-without-the-keepers.md): after a restore a name can mean the object before, until its keepers are back. Otherwise held on `b15ffd1`. Load: etcd emptied or rolled back, and `restore` of a sound registry among other faults. Spot: altered and foreign records. The second in P81 was not timed.
- **P82.** `moorings expel` without `--dead` loses no saved value. `--dead` is refused for a host that answers. [cluster]
  - **Broken** in a known case by bug [6](bug-006-failed-expel-strikes-later.md): a `--dead` that is on its way to a stopped registry can strike a host that answers again. Otherwise held on `b15ffd1`. Load: `expel`, `--dead` for a dead host, and `--dead` for a healthy one, also from a host that is cut off. Spot.
- **P83.** A node whose secret, wire version, `--expel-after`, `--copies` or `--encrypt-values` differs from its cluster's refuses to join. [cluster, limits]
  - **Held** on `b15ffd1`. Spot, with a node of f7ed91f for the wire version.

## Spilling

- **P84.** With `--spill-directory`, a cluster keeps more than its memory holds, and every promise covers spilled copies. Any value that fits in `--memory` can be put and fetched. Nothing is written while memory suffices. [cluster]
  - **Broken** in a known case by bug [9](bug-009-read-errors.md), by which P22 and P85 don't cover a disk that fails every read. Otherwise held on `b15ffd1`. Load with stores of 32 and 48 MB, and values of up to 12 MB. Not that nothing is written while memory suffices.
- **P85.** A damaged spilled copy is never served: it is fetched again from another keeper. With no good copy, that value alone raises `ValueLost`. [cluster, promises]
  - **Broken** in a known case by bug [9](bug-009-read-errors.md): if the last keeper's disk fails every read, a fetch raises `Unavailable`, and the group's other values are not repaired. Otherwise held on `b15ffd1`. Load: one host's files damaged, full disks, and the disk's use at the end. No slow disk.
- **P86.** A full or slow disk loses nothing. Puts then raise `StoreFull` after 20 s. [cluster]
  - **Held** on `b15ffd1`. Load: one host's files damaged, full disks, and the disk's use at the end. No slow disk.
- **P87.** A dropped value leaves the disk as promptly as memory. The directory looks empty, its room is free when the node ends, and nothing comes back after a restart. [cluster]
  - **Held** on `b15ffd1`. Load: one host's files damaged, full disks, and the disk's use at the end. No slow disk.

## asyncio and other tools

- **P88.** `moorings.aio` keeps every promise above. Sends to one receiver arrive in the order in which they began to run. [asyncio]
  - **Broken** in a known case by whatever breaks the promises above for both interfaces, though no known issue is asyncio's own. Otherwise held on `b15ffd1`. Load: a fifth of most calls use asyncio, and some are cancelled in their first 3 ms.
- **P89.** A cancelled call loses no message and leaks nothing: a `recv` has taken nothing, a `send` has sent nothing (unless it has thousands of handles), a `loads` can be tried again, and the rest have let go of all that they had. [asyncio]
  - **Held** on `b15ffd1`. Load: a fifth of most calls use asyncio, and some are cancelled in their first 3 ms.
- **P90.** A handle can be an argument or a result in process pools, with any start method, and the result outlives the process that made it. [process-pools]
  - **Held** on `b15ffd1`. Spot: both kinds of pool, with three start methods. No faults.
- **P91.** With `moorings.dask`, retries, cancelling, work stealing and killed workers free nothing early and leave nothing behind. [dask]
  - **Broken** in a known case by bug [56](bug-056-dask-in-threads.md): with Dask in threads, a drop can drop Dask's handle too. Otherwise held on `b15ffd1`. Spot: retries, cancelling and two killed Dask workers. No node died, and work stealing was not forced.
- **P92.** With `moorings.mpi`, the sender may drop or leave as soon as the call returns. If a rank fails in a collective, the others raise and don't hang. [mpi]
  - **Held** on `b15ffd1`. Spot: three ranks, one of which fails in `allgather`, and two of which leave before their messages are received.
- **P93.** In C and Fortran, a fetched array stays valid until `moorings_unpin`, even after a drop or the node's death, and has the shape and order that the table gives. [c-and-fortran]
  - **Held** on `b15ffd1`. Spot: a C and a Fortran program keep an array through a drop and their node's death. One section with gaps, two rows of the table, and no tickets.
- **P94.** An xarray object comes back identical, with its coordinates, attributes and encoding. [xarray]
  - **Held** on `b15ffd1`. Spot: a dataset, an array, a tree, and a lazy selection.
- **P95.** `LocalCluster`, `moorings up` and `moorings run` stop their nodes when they end in any way, and leave nothing behind. `run` exits with its command's code. [api, cluster]
  - **Held** on `b15ffd1`. Spot: each is ended by SIGINT, SIGTERM and SIGKILL, on one machine.

## Security

- **P96.** Nobody without the secret can run code in a cluster, change its data or join it. A node refuses to listen beyond loopback without one. [security, errors]
  - **Held** on `b15ffd1`. Spot: a node with another secret, one that listens beyond loopback without any, and garbage. No crafted attack.
- **P97.** Between hosts nothing can be altered, replayed or reordered unnoticed. Nothing can be read but the elements of a plain array, and not those with `--encrypt-values`. [security]
  - **Held** on `b15ffd1`. Spot: a capture is searched for marks, with and without `--encrypt-values`. Load: altered packets. Replays were not checked.
- **P98.** Registry records are sealed, and bound to their key and cluster. A writer without the secret can't join, or send traffic to another host. [security]
  - **Held** on `b15ffd1`. Spot: altered records, and another cluster's, in a directory.
- **P99.** A node serves only its own user, and a worker refuses another user's node. Values and spilled copies have no name in any filesystem. [security]
  - **Held** on `b15ffd1`. Spot: another user as worker and as node, and the names of mapped and spilled files.
- **P100.** The page never serves a value's bytes and can change nothing. Beyond loopback it needs its token. [security]
  - **Held** on `b15ffd1`. Spot: with and without the token, and with methods that write.
- **P101.** Garbage on a port, a socket or a worker's shared memory closes only that connection, or expels only that worker. Strangers' connections don't keep members out. [security]
  - **Held** on `b15ffd1`. Spot: garbage on ports, sockets and a worker's shared memory, and 280 idle strangers while a host joins.

## Added to the list

The documents at f7ed91f promise these too.

- **P102.** Hosts can join at any time, and a restart brings a drained host back. [cluster]
  - **Held** on `b15ffd1`. Load: drained hosts are restarted. Spot: hosts join late.
- **P103.** A capped link, lost packets or a starved node need no action to keep the other hosts going. The slow host keeps what it has. [cluster]
  - **Held** on `b15ffd1` for right answers. Load: capped and lossy links. Whether others go round them in time was not checked.
- **P104.** `moorings run` passes signals on, and its nodes stay up while the command deals with them. If a node's process ends, the others carry on, and are told that it is dead. [cluster]
  - **Held** on `b15ffd1`. Spot: SIGUSR1 to the whole job. A node's death was not checked.
- **P105.** Values never change. A stray write to a fetched array faults. [limits, security]
  - **Broken** in a known case by bug [61](bug-061-registered-buffers.md), by which a sealed value can change on one host. Otherwise held on `b15ffd1`. Spot.
- **P106.** Handles to one value are equal and hash alike. A handle may be dropped while `fetch_async` runs. An index that is not basic raises `BadIndex`, and `np.asarray` of anything but an array `Refused`. [api]
  - **Held** on `b15ffd1`. Spot.
- **P107.** A worker stays in the cluster until it is closed or its process ends, even if nothing refers to it. [api]
  - **Held** on `b15ffd1`. Spot.
- **P108.** In `recv(sender=)` a name means its present holder, and a `recv` that is waiting follows a take-over. While nobody has the name, it means the last holder. [api]
  - **Held** on `b15ffd1`. Spot.
- **P109.** Lambdas, and a notebook's functions and classes, travel with their definitions and the handles in them. Running a cell again stops the clusters that it started before. [notebooks]
  - **Broken** in a known case by bug [40](bug-040-class-of-the-same-name.md), for an enumeration whose members print differently in each process. Otherwise held on `b15ffd1`. Spot: a lambda with a handle, and a local class. Not in a notebook.
- **P110.** C and Fortran store the elements that they are given, even of a section with gaps, and share messages, tickets and names with Python. [c-and-fortran]
  - **Broken** in a known case by bug [30](bug-030-fortran-argument-forms.md): Fortran refuses some empty sections. Otherwise held on `b15ffd1`. Spot: a C and a Fortran program keep an array through a drop and their node's death. One section with gaps, two rows of the table, and no tickets.
- **P111.** With `moorings.dask`, a task's arguments live until Dask forgets the task, and its result until Dask releases it. A handle that could not be passed on never gives another value's bytes. [dask]
  - **Broken** in a known case by bug [56](bug-056-dask-in-threads.md), with Dask in threads. Otherwise held on `b15ffd1`. Spot: retries, cancelling and two killed Dask workers. No node died, and work stealing was not forced.
- **P112.** With `moorings.mpi`, a message keeps its values until it is received or its receiver is gone. A send to a rank that has gone raises `PeerGone`. [mpi]
  - **Held** on `b15ffd1`. Spot: three ranks, one of which fails in `allgather`, and two of which leave before their messages are received.
- **P113.** What is selected from the lazy object of `moorings.xarray.store` equals that selection of the original. Its handles are dropped when it is garbage. [xarray]
  - **Held** on `b15ffd1`. Spot: a dataset, an array, a tree, and a lazy selection.
- **P114.** `moorings cancel` and `moorings unpublish` free what they name. `lookup` waits for an unknown name for its `timeout`, `published` is sorted, and `unpublish` says whether there was such a name. [watching, api]
  - **Held** on `b15ffd1`. Spot.
- **P115.** `status`, `stats()` and the metrics count the values that are short of a backup, unavailable or lost, and name absent keepers, broken pairs and slow hosts. [watching]
  - **Broken** in a known case by bug [54](bug-054-a-lost-checkpoint-was-not-counted.md): a value that only an open ticket holds is not counted as unavailable or lost. Otherwise held on `b15ffd1`. Spot: `values`, `unavailable` and `under_replicated`. Load: deaths follow what `status` says. The rest was not checked.
- **P116.** A crash while the guide's `save` writes a checkpoint leaves the old file or the new. [checkpoints]
  - Not checked.
- **P117.** Clusters with different prefixes can share one etcd, and its history is compacted so that it does not fill up. [cluster]
  - **Broken** in a known case by bug [29](bug-029-view-grows-with-restarts.md): the view grows with restarts, and would in the end outgrow etcd. Not checked here.
- **P118.** Freed pages go back at once when the host or its cgroup is short of memory, and `--reserve` never goes back. [cluster]
  - Not checked.
- **P119.** `moorings check` exits with 0 only if every promise held. [promises]
  - Not checked.

## Where a document weakens the brief

Each row is a case in which the documents excuse what the brief does not. The brief's wording stands, so each is a broken promise if it can be made to happen.

| | promise | what the document excuses | source |
| --- | --- | --- | --- |
| W1 | P1, P8 | With no room for a repair, as on two hosts, a ticket call drops an expelled keeper. Its bytes then count for nothing, and the other's death alone loses the value. | promises 1, protocol |
| W2 | P1, P3, P8 | A carried handle (a fetched value of up to 16 KiB) has no backup. The keepers free the value while it is held, and it shares the fate of the one host that has its bytes. | promises, limits, brief |
| W3 | P3, P6 | A message that was not flushed can be lost with its sender's host, and its values are then freed. | promises 3, api |
| W4 | P3, P6 | A body of over 32 KiB that has not yet arrived has no backup, and can be lost with its sender's host. | limits |
| W5 | P1, P8 | `moorings run` on one host, and `--copies 1`, confirm puts with no backup. A cluster that is down to one host confirms open tickets with one copy. | cluster, limits |
| W6 | P1, P8 | The cluster of `moorings run` ends with the one host that it runs on, since that has the registry. | cluster |
| W7 | P8 | No repair starts while the registry is out, most hosts are silent or no host has room. A keeper that was replaced, or a half-filled newcomer, rescues nothing. A host's fetched copy of a lost value serves no other. | promises 1, protocol, limits |
| W8 | P8 | Damage to a spilled copy is found only when it is read, so until then one death can lose the value. | limits |
| W9 | P7, P8 | A node that starts on an old registry believes it. The cluster can then have two histories, and free saved values. An emptied or old registry needs an operator. | security, cluster |
| W10 | P7, P8 | Whoever can write to the registry can have a host expelled, undo a publish or lose saved values. | security |
| W11 | P6 | After a restore, a name whose keepers are absent is unknown, and one that was being unpublished may come back. | limits |
| W12 | P2 | Damage in a host's own memory is not detected. In C and Fortran, an array that is used after `moorings_unpin` may hold another value. | promises 2, limits |
| W13 | P3 | A plain pickle is good for one load, so a second copy of the same message in flight holds nothing. | promises 3, mpi |
| W14 | P4 | Between 29 s and 33 s of silence a worker may or may not be expelled. | promises 4 |
| W15 | P4 | Nobody is expelled while most hosts are silent or can't renew. In a cluster of two, a host that reaches only the registry is never expelled. A worker that is deadlocked is not silent. | promises 4, limits |
| W16 | P5 | A killed node's memory stays while a worker on its host is paused, or only forked children are left. | promises 5, limits |
| W17 | P5 | A worker with over 8,000 arrays or unfinished fetches can keep the room of a fetch while it is paused, even once it is expelled. | promises 5, limits |
| W18 | P5 | The tickets that a plain `pickle.dumps` made before it failed hold for good. So do those that a failed `pickle.loads` had not reached. | promises 5, api |
| W19 | P5 | If a node dies inside `dumps` or `loads`, or a maker ends just as `dumps` is answered, a ticket or a part of one can hold for good, though no worker has it. | promises 5, protocol |
| W20 | P5 | An open ticket that nobody loads holds for good, as when a pool is broken or a Dask client is killed. | promises 3, process-pools, dask |
| W21 | P5 | While any host is silent, the clean-up after another host's expulsion or a change of owner waits, and so does the freeing of a replaced published object. | promises 5, brief |
| W22 | P5 | 16 MB stays on each host. A paused, expelled worker keeps its arrays and drafts. Where nodes share a machine, a freed value of up to 4 MiB can stay while the kernel has a packet of it. | promises 5, limits |
| W23 | P12 | On overloaded machines, and with values nearly as large as a spilling store, calls raise `Timeout` or `StoreFull` with no fault. Small puts can starve a large one. | README, limits |

## How it was checked

The recorder and its judge are not `moorings check`, and are not in this repository. They use only the Python package and the `moorings` command.
Each node, worker and member of etcd is a process, and each host a network namespace. Workers write down every call before and after it, and the judge reads only that record.

The first check, on `aa8cfab` to `a36f743`, had 33 runs on 2 to 5 hosts, each on two cores of its own, with 4,479 s of load: 1.5 million calls, 261,000 puts, and 465 faults with 94 deaths of nodes.
The highest load was under 500 calls a second, far below Tidewater's. One run had the default 30 s, and the others an `--expel-after` of 8 or 10 s, for more faults a minute.
In one run a worker was once scheduled half a second late, and that run found nothing. Three earlier trials, on `6e119f5`, found only unflushed messages.

| runs | what happened in them |
| --- | --- |
| 14 | Overlapping faults: kills, power cuts, pauses, cuts of many shapes, damaged packets and faults of etcd. Some had racks, a host with no workers, full or spilling stores, bad disks, long messages, rollbacks or operators' commands. |
| 5 | etcd goes back to old disks or is emptied, and one or two nodes restart on it. |
| 4 | One keeper is expelled and the other dies, on two hosts and on three full ones. |
| 4 | A second keeper dies soon after the first, or with it. |
| 3 | Deaths in an idle cluster, after a drain, and beside paused workers and forked children. |
| 3 | No faults, or only pickles that fail. |

In all of them workers also fork, meet Ctrl-C and fight for one name. On f7ed91f, Ctrl-C alone broke P5 and P41 within half a minute.
To show that the judge can fail, a clean record is spoilt in 25 ways, and each was named.

It can't see everything. While two hosts are troubled, it excuses any wait or passing error, though the values must still be read afterwards.
Memory as the kernel counts it is judged at the end, and for dead nodes. No value was over 12 MB.

## What broke

This is the first check. The early free of bug 35, and bug 137, have been fixed since.

| bug | promises | what was seen |
| --- | --- | --- |
| [35](bug-035-failed-load-spends-ticket.md) | P3, P8, P21, P50, P53 | A `loads` raises `Expelled`, yet its open ticket is spent and the value freed. Once when a node was killed, and 18 times at once when a cut of 30 s healed just as the host was expelled. |
| [20](bug-020-node-starts-on-an-old-registry.md) | P7, P75 | Spot: a node that restarts on an old registry while the others are paused raises `NotFound` for a confirmed checkpoint. Since `a36f743`, only if it has lost its own file too. |
| [137](bug-137-sender-that-cannot-learn-of-a-take-over.md) | P63 | 81 messages, in nine runs, went to a name's replaced holder while the sender's host or the registry was troubled. |
| [140](bug-140-names-on-an-old-registry.md) | P43, P63 | New, and fixed since. On an emptied registry a live worker's name raised `PeerGone`, 44 times in three runs, and could be given to a second worker. Three runs after the fix had no such error. |
| [96](bug-096-node-dies-in-ticket-call.md) | P5, P55 | Eight tickets that nobody had outlived their makers' nodes. At least three were addressed ones. |
| [97](bug-097-failed-pickle-leaks.md) | P5 | A plain `pickle.dumps` that fails keeps its values, in the one run that tried it. |
| [109](bug-109-pause-of-over-30-seconds.md) | P4, P60 | Spot: of six hosts that were paused with their workers for 30.3 s, five kept their handles. None did after 33.5 s. |

One alarm was the judge's own. After two hosts had died at once, it reported a lost value whose keepers lived. The handle had been carried and then saved again by an open ticket,
and the listings show that copy on just those two hosts. The judge looks up only the first keepers, and has been left so.

### Unflushed messages

553 messages for which no `flush` had returned were lost when their senders' hosts died or were expelled. None left a gap. The judge counts them against P3 and P40 (W3 and W4).
The project's ruling is that only `flush` confirms a message, as [the reference](../docs/api.md#messages) says.

## The repeat

The check was repeated on `b15ffd1`, after the fixes of bugs [35](bug-035-failed-load-spends-ticket.md) and [137](bug-137-sender-that-cannot-learn-of-a-take-over.md), by someone who wrote none of the code. The judge was the same, but bug 137 was no longer allowed. No run was repeated or cut short.

There were 23 runs, each on two cores of its own, with 4,406 s of load: 1.6 million calls, 271,000 puts, and 441 faults with 90 deaths of nodes. They were of the kinds above, but for the run of pickles that fail, so bug 97 was not tried.
In two runs a worker was once scheduled late. All 26 spot checks of the usual set held, and the judge named each of the 25 spoilt records.

**No fetch gave wrong bytes, no saved value was lost, and none was freed early but with an unflushed message.**

| bug | promises | what was seen |
| --- | --- | --- |
| [35](bug-035-failed-load-spends-ticket.md), the early free | P3, P8, P21, P50, P53 | Not seen. A load raised `Expelled` for 1,178 open tickets and pickles, and 1,095 of them were loaded later. No ticket in force raised `HandleExpired`. The script that first showed it passes. |
| [137](bug-137-sender-that-cannot-learn-of-a-take-over.md) | P63 | Not seen. None of 48,926 messages to a contested name went to a replaced holder, allowing 1.5 s. |
| [140](bug-140-names-on-an-old-registry.md) | P43, P63 | Not seen, and its script passes. The loss of just the moment of a claim was not tried. |
| [96](bug-096-node-dies-in-ticket-call.md) | P5, P55 | 22 values, in seven runs, were kept by tickets that nobody had. For 20, the maker's node died during `dumps`. The other two are below. |
| [20](bug-020-node-starts-on-an-old-registry.md) | P7, P75 | Spot: still `NotFound`, if the node has lost its own file too. With the file it held. |
| [109](bug-109-pause-of-over-30-seconds.md) | P4, P60 | Spot: of six hosts that were paused with their workers for 30.3 s, three kept their handles. |
| [unflushed](#unflushed-messages) | P3, P40 | 570 messages ended with their senders' hosts, 456 of them in one partition of 31 s. None left a gap. |

The judge reported two values as a new break of P5, and has been left so. One open ticket held both, from the call to the last listing 71 s later. Its maker's host was cut off 4 ms before `dumps` began,
the call raised for Ctrl-C after 13 ms, and the node was killed 34 ms after that. So the node that had to withdraw the ticket died just after the call, which is bug 96.

Two costs of the fixes were not seen. No load that had returned left its ticket open, though an expected failure shows that one can. And the waits of calls by name, which narrow P78, are among those that this judge excuses.

Far more promises are called broken than after the first check. That is not because more broke: each known issue is now counted against every promise that it contradicts, whether or not the load meets it.

## Changes to the judge

- One spot check of P17 and P24 pauses three hosts of four for 45 s, and demanded that a fetch work the moment that they resume. Since bug 108 they have been expelled by then, and P24 allows `Unavailable` until one is back. It now has 10 s for that. This is the only check that was loosened.
- A load that raised no longer explains `HandleExpired`, whichever worker made it, and even if it raised `Expelled`. That is how the rest of bug 35 was seen.
- A host that reaches only the registry must now be expelled, and `workers()` must list the workers of a silent host or raise.
- Ctrl-C is a new fault. An interrupted call is judged like a cancelled one, except that an interrupted `send` may arrive, since P89 speaks only of asyncio. None did.
