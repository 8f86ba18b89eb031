# What Moorings promises

Every promise of the brief and of the documents at f7ed91f, worded so that it can be checked against a record of calls.
The source is in brackets: a page of `docs/`, the `README`, or the brief. Times are for the default settings.
Where a document makes an exception to the brief, **the brief's wording stands**. [A table below](#where-a-document-weakens-the-brief) lists those.

The brief is the statement of requirements that Moorings was built to. Under each promise is its last verdict, from someone who wrote none of the code.
The verdicts are for `a9ce0f56`. They rest on [the last check](#the-last-check), on that commit, and on earlier ones, above all those on [`185ccbe0`](#the-check-on-185ccbe0) and [`e3761ff`](#the-check-on-e3761ff). The last check says what only the earlier ones ran.
**Load** means runs under faults, storms among them, **churn** short runs with several changes of view a second, and **spot** a single case on real processes. **Fights**, **floods**, **sudden deaths**, **bystanders** and **suspensions** are [runs with one aim each](#the-check-on-e3761ff). They and churn were last run on `e3761ff`.
**Held** means only that nothing was seen, and that no [known issue](../README.md#known-issues) contradicts it. **Broken, and seen** means that a check's own record shows it.
**Broken in a known case** is only counted, from a known issue and its test that is expected to fail: the checks did not run that case. **Narrowed** means that a fix has given up part of the promise on purpose, which counts as broken.

Of the 136 promises, 60 held, 62 are broken and 14 are narrowed. None went unchecked. Of the broken, 2 were seen to break in the last check, 8 in an earlier one that the verdict names, and 52 are known cases.
[The last check](#the-last-check) is at the end, after [the first](#what-broke) and [its repeat](#the-repeat).

## The brief, as written

- **P1.** A put is saved once the owner and one backup host acknowledge it. It survives the loss of either.
  - **Broken** in a known case by bug [912](bug-912-two-walled-hosts.md): a backup behind a firewall counts, beside another of its kind, though it may be out of reach. Otherwise held. Load and churn: all that is held is read after the faults. Sudden deaths.
- **P2.** A fetch through a handle returns exactly the bytes that were written, or an explicit error. It never returns other, partial or freed data.
  - **Broken** in a known case by bug [856](bug-856-a-handle-to-a-numpy-scalar-is-true.md), where NumPy takes the handle for its data: made an element of an array, it can count as true, whatever it holds. By bug [1552](bug-1552-array-equal-hides-other-errors.md) NumPy hides an error, and calls the value unequal. By bug [1023](bug-1023-dask-and-a-notebooks-editions.md) a fetched object can take on the attributes of another edition of its class. Otherwise held. Load and churn: each fetch is compared with what was put. Floods, sudden deaths and bystanders.
- **P3.** No value is freed while a live, unexpelled worker holds a handle to it, or while a message carrying that handle is still in flight.
  - **Broken**, and seen, by [unflushed messages](#unflushed-messages). In known cases bugs [58](bug-058-handle-in-an-inner-pickle.md) and [317](bug-317-interrupted-after-an-inner-pickle.md) break it too, since a pickle is a message in flight. Otherwise held. Load: held values are looked for in every listing, and fetched. Floods.
- **P4.** A worker silent for 30 seconds is expelled. If it returns, its old handles fail with an error and never revive.
  - **Broken** in a known case, in time, by bugs [59](bug-059-stranded-worker-keeps-its-handles.md), [109](bug-109-pause-of-over-30-seconds.md) and [863](bug-863-a-pause-that-begins-with-a-long-outage.md), by which a host can be silent for over 30 s, and bug [800](bug-800-a-nodes-pause-spares-its-worker.md), by which a worker can. It is also narrowed: since bug [460](bug-460-pause-of-29-seconds-after-an-outage.md), a failure of the registry can put an expulsion off by 3 s. Otherwise held. Load: no handle revived. Spot: a pause of 33 s. Suspensions.
- **P5.** Once every holder has dropped or been expelled, memory is reclaimed within 15 seconds while the network is healthy. Reclaiming may be delayed during a partition, but never done early.
  - **Broken**, and seen on `185ccbe0`, by bug [96](bug-096-node-dies-in-ticket-call.md), and on `76aa8d6` by bug [97](bug-097-failed-pickle-leaks.md), which leave a ticket that nobody has. In known cases so do bugs [58](bug-058-handle-in-an-inner-pickle.md), [228](bug-228-second-pickling-leaks.md), [332](bug-332-signal-in-the-last-step.md), [890](bug-890-a-late-handles-ticket-outlives-its-worker.md), [1104](bug-1104-a-shuffles-ticket-outlives-its-maker.md) and [1105](bug-1105-more-loads-than-the-notes-hold.md), and bugs [56](bug-056-dask-in-threads.md), [94](bug-094-a-killed-nodes-memory.md), [317](bug-317-interrupted-after-an-inner-pickle.md) and [1120](bug-1120-a-scripts-class-keeps-its-handles.md) free memory late. Otherwise held. Load: a deadline for each value against each listing, and the kernel's count at the end. Churn. Floods.

The user adds:

- **P6.** Killing, pausing, cutting off or restarting a node may cost time, but never a right answer.
  - **Broken** in a known case by bugs [6](bug-006-failed-expel-strikes-later.md), [20](bug-020-node-starts-on-an-old-registry.md), [25](bug-025-short-rollback.md), [140](bug-140-names-on-an-old-registry.md), [240](bug-240-restore-after-a-pause-unfences-a-worker.md), [242](bug-242-restore-frees-a-republished-checkpoint.md), [305](bug-305-unpublish-without-its-keepers.md), [442](bug-442-a-rejecting-firewall.md), [833](bug-833-an-edition-in-a-group-of-a-lost-view.md), [864](bug-864-a-namesake-strikes-a-host-that-answers.md), [912](bug-912-two-walled-hosts.md), [1150](bug-1150-a-keeper-that-joins-unheard.md) and [1541](bug-1541-an-outsider-restores-beside-a-member.md), which lose data or give a wrong answer after a fault. [Unflushed messages](#unflushed-messages) count against P3 and P40. Otherwise held. All the load.
- **P7.** A node that comes back with an old or empty disk catches up before it votes or answers.
  - **Broken** in a known case by bug [20](bug-020-node-starts-on-an-old-registry.md), if the host is new or has lost its disk, bugs [25](bug-025-short-rollback.md) and [140](bug-140-names-on-an-old-registry.md), if the registry loses a change during a cut, and bug [442](bug-442-a-rejecting-firewall.md), behind a firewall that resets. Otherwise held. Load: etcd back with old data, and nodes that restart on it. Fights and sudden deaths.
- **P8.** Never lose data that was confirmed as saved.
  - **Broken** in a known case by bugs [6](bug-006-failed-expel-strikes-later.md) and [864](bug-864-a-namesake-strikes-a-host-that-answers.md), which take a live host for dead, bug [912](bug-912-two-walled-hosts.md), which leaves a value without a sound backup, bug [1000](bug-1000-a-publish-confirmed-one-copy.md), by which a full cluster confirms an open ticket with one copy, bugs [58](bug-058-handle-in-an-inner-pickle.md) and [317](bug-317-interrupted-after-an-inner-pickle.md), which free a pickle's values, and bugs [1150](bug-1150-a-keeper-that-joins-unheard.md) and [1541](bug-1541-an-outsider-restores-beside-a-member.md), by which a restore shuts out a live keeper. Otherwise held. The same load as P1. Sudden deaths.

And the brief's account of what breaks at scale:

- **P9.** A worker that is only paused must not be mistaken for a dead one and then read freed memory.
  - **Held**. Load: pauses on both sides of the limit, and old handles tried in nine ways.
- **P10.** If A hands a handle to C and then drops its own, the value stays, in whatever order the owner hears of it.
  - **Held**. Load and churn: chains in which each sender drops at once. Floods.
- **P11.** A crashed worker's handles do not pin values for ever: P5 counts from its death or expulsion.
  - **Broken**, and seen on `185ccbe0`, by bug [96](bug-096-node-dies-in-ticket-call.md): the worker's node dies with it in a ticket call. In known cases bugs [58](bug-058-handle-in-an-inner-pickle.md), [890](bug-890-a-late-handles-ticket-outlives-its-worker.md), [1104](bug-1104-a-shuffles-ticket-outlives-its-maker.md) and [1105](bug-1105-more-loads-than-the-notes-hold.md) leave a killed worker's ticket too. Otherwise held. Load: killed workers' values are held to their deadlines.

## Everywhere

- **P12.** An error or an expulsion needs a cause. One that no fault explains breaks the promises. [promises, brief]
  - **Broken** in a known case by bugs [30](bug-030-fortran-argument-forms.md), [58](bug-058-handle-in-an-inner-pickle.md), [155](bug-155-sixty-nodes-on-four-cores-congest.md), [421](bug-421-list-of-scalar-handles.md), [429](bug-429-fortran-forms.md), [530](bug-530-two-full-hosts-swap-messages.md), [840](bug-840-full-hosts-that-all-send-to-all.md), [921](bug-921-a-reader-costs-a-holder-its-name.md), [1220](bug-1220-a-swap-that-ended-now-hangs.md), [1424](bug-1424-an-empty-fortran-expression.md) and [1425](bug-1425-a-result-ends-with-the-users-worker.md), which raise or stall with no fault, and bug [290](bug-290-two-silent-hosts-hold-up-names.md), by which silent hosts hold up names that they never kept. Otherwise held. Load: each error and each long wait is matched to a fault. Bystanders.
- **P13.** Every error derives from `moorings.Error`, and says what happened and what to do. [api]
  - **Broken** in a known case by bug [421](bug-421-list-of-scalar-handles.md): for some lists of handles, NumPy raises an error of its own. By bug [1552](bug-1552-array-equal-hides-other-errors.md) it hides an error altogether. Otherwise held. Load: no other kind of exception was raised. The wording of messages was not checked.
- **P14.** If a node's process dies, its workers are expelled: their calls raise `Expelled`, and they can connect again. [promises, api]
  - **Held**. Load: nodes are killed. Spot.
- **P15.** Nothing is freed early because a host or the registry is silent. [promises]
  - **Held**. Load: outages of the registry and of its members, beside other faults.
- **P16.** A call with a `timeout` ends by it, not counting time for which its process was stopped. A waiting call releases the GIL and answers Ctrl-C. [api]
  - **Broken** in a known case by bugs [433](bug-433-inner-pickle-ignores-the-timeout.md) and [853](bug-853-the-search-stops-the-loop.md), by which one asyncio call holds up the whole loop, and so the others' timeouts. By bug [853](bug-853-the-search-stops-the-loop.md) a blocking call can overrun too. It is also narrowed: since bugs [38](bug-038-long-send-lost.md) and [137](bug-137-sender-that-cannot-learn-of-a-take-over.md), a long `send` or a call by name may overrun by 0.1 s, and since bug [433](bug-433-inner-pickle-ignores-the-timeout.md) an inner pickle may take a second. Otherwise held. Load: calls with a timeout, allowing 2 s for each. Spot: Ctrl-C in waiting calls.
- **P17.** With no timeout, a wait for room ends after 20 s, for the registry's names after 10 s, for a name's holder after 30 s, and for another host after 45 s plus the bytes at 5 MiB/s.
  Only `recv`, a `send` to a slow receiver, and calls on a node that has lost its registry wait without end. [api]
  - **Held**. Load. Spot: the wait for room, and all keepers paused.
- **P18.** A worker's id and a value's id are never used again. [api]
  - **Held**. Load: values' ids. Spot: workers' ids across restarts.
- **P19.** A worker is thread-safe. A forked child can't use its parent's workers or handles (`BadHandle`), can connect by itself, and keeps correct inherited arrays. [api, process-pools]
  - **Held**. Load: forked children keep their arrays, and can't use their parents' handles. Spot.

## Saving

- **P20.** `put`, a future of `put_async` and `seal` return only once `--copies` hosts have every byte. The value then survives any `--copies` − 1 deaths at once. [promises, api, cluster]
  - **Broken** in a known case by bug [912](bug-912-two-walled-hosts.md): a copy that is out of the other hosts' reach counts as one of them. Otherwise held. Load and churn, with two copies and with three. Sudden deaths. Spot. What three copies cost counts against P22.
- **P21.** No cut, pause or expulsion loses a value or an open ticket, however long it lasts and however many hosts it hits. [promises]
  - **Broken** in a known case by bugs [1150](bug-1150-a-keeper-that-joins-unheard.md) and [1541](bug-1541-an-outsider-restores-beside-a-member.md), if the registry loses data too: a restore shuts out a keeper that is only cut off or paused. Otherwise held. Load and churn: cuts, pauses and expulsions.
- **P22.** When a keeper falls silent, fetches move to another and puts go round it. After about 2 s its values are copied to a new keeper, so two hosts can die 10 s apart if the first's data can be copied in 5 s. [promises]
  - **Broken** in a known case by bug [912](bug-912-two-walled-hosts.md), by which the keeper that a fetch should move to may be behind a firewall, and an owner whose links that has jammed replaces a dead backup only once it is expelled. It is also narrowed: since bug [243](bug-243-three-copies-confirmed-with-two.md), with `--copies` of 3 or more, a put goes round a silent keeper only if that many hosts still answer. Since bug [280](bug-280-failed-disk-beside-an-absent-keeper.md), beside a disk that fails, a new copy counts only once the silent keeper is expelled. Otherwise held. Load: deaths, pauses and cuts. Churn. Spot. Bystanders.
- **P23.** After `moorings drain` has returned, that host can stop and nothing is lost. While it drains, its puts raise `NotSaved`. [promises, cluster]
  - **Broken** in a known case by bug [912](bug-912-two-walled-hosts.md): a drain counts copies that are out of the other hosts' reach. By bug [911](bug-911-the-sound-host-of-two.md) a drain does not end. Otherwise held. Churn: drained hosts are killed. Spot. Floods.
- **P24.** With all of a value's keepers silent, a fetch raises `Timeout` or `Unavailable`; with all expelled, `Unavailable` at once; and it works again when one is back. [promises]
  - **Held**. Load. Spot: keepers that are silent, expelled and back.
- **P25.** `ValueLost` is raised only when every keeper is known to be dead, or none can read its spilled copy. [promises, api]
  - **Broken** in a known case by bugs [6](bug-006-failed-expel-strikes-later.md) and [864](bug-864-a-namesake-strikes-a-host-that-answers.md), which take a live keeper for dead. It is also narrowed: since bug [29](bug-029-view-grows-with-restarts.md), a ticket that ended very long ago can raise `ValueLost`. Otherwise held. The same load as P1. Sudden deaths.
- **P26.** `ValueLost` is final: once a host has raised it for a value, every later fetch there, whole or in part, through a handle with no bytes of its own, raises it too. [promises]
  - **Held**. Spot.
- **P27.** After `NotSaved` no handle exists, and the memory is reclaimed. [api]
  - **Held**. Churn. Spot.
- **P28.** A put that finds no room waits up to 20 s and raises `StoreFull`, and only if a store is really full. Nothing saved is ever evicted. [api, cluster, promises]
  - **Held**. Spot. Churn with small stores, where any `StoreFull` is excused.
- **P29.** `put_async` has copied the value when it returns. Writes to a draft after `seal` don't reach the value. A draft starts as zeros. [api]
  - **Narrowed**: these words hold, but the reference also promised that a draft lies in shared memory, and is sealed with no copy. Since bug [61](bug-061-registered-buffers.md) it is private, `seal` moves its bytes, and no thread may write to it meanwhile. Otherwise held. Load: sources and sealed views are overwritten, and drafts start as zeros.
- **P30.** `to=` on a put is only a hint: a worker that is unknown, gone, slow or full causes no error, and changes no promise. [api]
  - **Held**. Load: puts are aimed at nobody, at lists and at silent hosts. Bystanders.
- **P31.** Backups go to another rack where there is one. [cluster]
  - **Narrowed**: since bug [914](bug-914-a-trickle-keeps-a-lossy-backup.md), both copies may be in one rack for as long as the other has only slow hosts. Otherwise held. Load on two racks, in the few listings that came after 20 healthy seconds.

## Fetching

- **P32.** A fetch gives the dtype, shape, order and mask that were put, read-only. `nbytes`, `shape` and `dtype` of the handle agree with it. [api]
  - **Held**. Load. Spot: the handle's own shape.
- **P33.** `h[index]`, `fetch_slab` and `fetch_rows` equal the same index of the whole value. `fetch_async`, `fetch_many`, `np.asarray` and `np.from_dlpack` equal `fetch`. [api]
  - **Broken** in a known case by bugs [421](bug-421-list-of-scalar-handles.md), [856](bug-856-a-handle-to-a-numpy-scalar-is-true.md) and [1552](bug-1552-array-equal-hides-other-errors.md): NumPy can take a handle for something other than its data. It is also narrowed: since bug [41](bug-041-mask-ignored-through-a-handle.md), `np.asarray` raises `Refused` for an array with masked elements. Otherwise held. Load, churn and spot.
- **P34.** A fetched array stays correct for as long as the program keeps it: after `drop`, `close`, an expulsion or its node's death. [promises, api]
  - **Held**. Load: kept and inherited arrays are read again. Spot.
- **P35.** Nothing that an expelled worker writes can reach another value. [promises]
  - **Held**. Load: expelled workers write to drafts.
- **P36.** Damage on the wire is detected, and nothing wrong is delivered. [promises, security]
  - **Held**. Load: packets with changed bytes. The spot check of P97.
- **P37.** A full host can still fetch. A node uses at most 1.25 times `--memory` plus one value for that, and never more than 2.25 times. [cluster, limits]
  - **Broken**, and seen on `e3761ff`, by bug [1350](bug-1350-a-tiny-store-passes-its-bound.md), which is what the fix of bug [941](bug-941-what-is-set-aside-has-no-bound.md) leaves. The values of waiting messages now have a bound, but it is 96 MiB and about 1 kB for each value, on top of the 2.25 times, whatever the size of the store. The first script of 941 reached 1.5 times a `--memory` of 128 MiB, 2.1 times one of 64 MiB, and over 3.1 times one of 32 MiB. It is also narrowed: since bug [481](bug-481-puts-starve-a-message.md) a fetch gives way to such a message. Otherwise held. Spot. Churn with small stores.
- **P38.** A carried handle has its own bytes, and works wherever it goes, even if the value's keepers are lost. In a container, a name, or an open or reusable ticket, it is saved again. [promises, protocol]
  - **Held**. Load and churn, with several carry limits. Spot. Floods.
- **P39.** A handle that was dropped raises `HandleDropped`. A second drop does nothing. Each handle that is received, loaded or copied is dropped by itself. [api]
  - **Broken** in a known case by bug [56](bug-056-dask-in-threads.md): with Dask in threads, `drop` can do nothing. Otherwise held. Spot.

## Messages

- **P40.** A sender may drop its handles, close or exit as soon as `send` returns. The message still arrives, with its values alive. [promises, api]
  - **Broken**, and seen, if [the sender's host is lost](#unflushed-messages) before a flush. In known cases bugs [530](bug-530-two-full-hosts-swap-messages.md), [840](bug-840-full-hosts-that-all-send-to-all.md) and [1220](bug-1220-a-swap-that-ended-now-hangs.md) hold messages up for good. It is narrowed as P41 is. Otherwise held. Load and spot: senders that close, are killed or are expelled. Floods.
- **P41.** Messages from one sender arrive once and in order, with the sender's id, the tag, and the body as pickle would give it. [api]
  - **Broken** in a known case by bug [332](bug-332-signal-in-the-last-step.md), by which a signal at the end of an indirect `send` has the message sent twice if the program tries again, and bugs [1023](bug-1023-dask-and-a-notebooks-editions.md), [1026](bug-1026-a-relayed-class-is-another.md), [1531](bug-1531-a-failed-load-loses-the-orders.md), [1532](bug-1532-a-cache-reorders-a-set.md), [1533](bug-1533-a-class-with-a-masked-array-is-another.md), [1534](bug-1534-an-enumeration-with-a-masked-array-is-two.md) and [1604](bug-1604-a-big-endian-masked-array.md), by which an instance of a notebook's class arrives with other attributes, or of a second class. It is also narrowed: since bug [75](bug-075-body-larger-than-the-store.md), a message that is larger than its receiver's store is discarded, and `recv` raises `StoreFull` in its place. Otherwise held. Load and churn: none came twice, out of order or after a gap. Floods.
- **P42.** `flush` returns only once all that was sent has reached its receiver's host, or raises `PeerGone`. A message that was flushed is delivered whatever becomes of the sender's host. [api]
  - **Narrowed**: since bug [75](bug-075-body-larger-than-the-store.md), a flushed message that is larger than its receiver's store is discarded, and the sender is not told. Otherwise held. Load: no flushed message was lost. Floods.
- **P43.** `PeerGone` is raised only for a worker that does not exist, has left or was expelled. [api]
  - **Held**. Load.
- **P44.** `recv(sender=, tag=)` takes the oldest match and leaves the rest in order. With `sender`, it raises `PeerGone` once that worker has gone, after every message that reached this host. [api]
  - **Held**. Load. Spot. Floods.
- **P45.** `send` blocks only for back-pressure or an unknown name. Other senders' messages can't hold up a `recv` that names its sender. [api]
  - **Narrowed**: since bugs [137](bug-137-sender-that-cannot-learn-of-a-take-over.md) and [140](bug-140-names-on-an-old-registry.md), a `send` waits for a known name to be confirmed. Since bugs [203](bug-203-half-arrived-message.md) and [481](bug-481-puts-starve-a-message.md), another sender's message that waits for room can delay a long one. Otherwise held. Spot: one sender floods, and others are received by name.
- **P46.** A body that can't be unpickled raises `BadMessage`, and affects no other message. [api]
  - **Narrowed**: since bug [285](bug-285-recv-discards-a-body-that-waited.md), a body whose own code raises `Unavailable` or `Timeout` raises that, and stays first in line. Otherwise held. Spot.
- **P47.** Whoever holds a container, a message or a ticket with it, holds every value that can be reached from it. A lost value in there fails only its own fetch. [promises, api]
  - **Broken** in a known case by bug [58](bug-058-handle-in-an-inner-pickle.md): a second container does not hold a pickle that an object has cached. Otherwise held. Load, churn and spot. Floods.
- **P48.** When two hosts can't reach each other and a third reaches both, all goes through the third after about 1.3 s. No call fails, and no message takes over 3 s. [cluster, promises]
  - **Narrowed**: since bug [155](bug-155-sixty-nodes-on-four-cores-congest.md), a host that is short of processors can take longer to find a third. Otherwise held. Load: messages during a broken pair. Bystanders. Spot: the first case of bug [1001](bug-1001-detours-shut-a-sound-host-off.md).

## Tickets

- **P49.** A ticket with `to` keeps its handles until each addressee has loaded it or is gone, even if its maker dies. Any other worker gets `BadHandle`. [promises, api]
  - **Held**. Load: every kind of ticket. Floods.
- **P50.** An open ticket, or a plain pickle, keeps its handles until its first load, even if every worker is gone. It is saved like a put. [promises, api]
  - **Broken**, and seen on `76aa8d6`, by bug [96](bug-096-node-dies-in-ticket-call.md), by which it outlasts its first load. In known cases so it does by bugs [332](bug-332-signal-in-the-last-step.md) and [1105](bug-1105-more-loads-than-the-notes-hold.md), bugs [58](bug-058-handle-in-an-inner-pickle.md) and [317](bug-317-interrupted-after-an-inner-pickle.md) free its values early, and by bug [1000](bug-1000-a-publish-confirmed-one-copy.md) it is confirmed with one copy where every other host is full. Otherwise held. Load and churn: every kind of ticket. Sudden deaths.
- **P51.** A reusable ticket can be loaded any number of times, and keeps its handles until its maker is gone. [promises, api]
  - **Held**. Load: every kind of ticket.
- **P52.** `cancel`, or the `ttl`, ends a ticket, and it then keeps nothing alive. No listing shows an open ticket once its load or cancel has returned. [promises, api]
  - **Broken**, and seen on `76aa8d6`, by bug [96](bug-096-node-dies-in-ticket-call.md): an open ticket can be listed after its load has returned. In known cases bugs [317](bug-317-interrupted-after-an-inner-pickle.md), [332](bug-332-signal-in-the-last-step.md) and [1105](bug-1105-more-loads-than-the-notes-hold.md) do the same. Otherwise held. Load: every kind of ticket.
- **P53.** Loading a ticket that has ended gives valid handles or `HandleExpired`. A ticket that has not ended never gives `HandleExpired`. [promises, api]
  - **Broken** in a known case by bugs [58](bug-058-handle-in-an-inner-pickle.md) and [317](bug-317-interrupted-after-an-inner-pickle.md). It is also narrowed: since bugs [20](bug-020-node-starts-on-an-old-registry.md) and [29](bug-029-view-grows-with-restarts.md), a ticket that has ended can raise `Unavailable` or `ValueLost`. Otherwise held. The same load as P50.
- **P54.** A load that times out, raises `Unavailable` or is interrupted can be tried again by the same worker, and has lost nothing. [promises, api, errors]
  - **Broken** in a known case by bug [317](bug-317-interrupted-after-an-inner-pickle.md), for a pickle inside a plain pickle, and bug [332](bug-332-signal-in-the-last-step.md), for an indirect call. Otherwise held. Load. Spot: Ctrl-C.
- **P55.** A `dumps` that raises, or whose worker is killed while it waits, leaves no ticket. [promises, api]
  - **Broken**, and seen on `185ccbe0`, by bug [96](bug-096-node-dies-in-ticket-call.md): the maker and its node die in the call. In a known case bug [332](bug-332-signal-in-the-last-step.md) breaks it too, if a signal comes at the end of an indirect call. Otherwise held. Load and churn. Spot: Ctrl-C.
- **P56.** With one keeper silent, a ticket call waits at most 5 s plus the time to copy that group. [promises]
  - **Narrowed**: since bug [1](bug-001-dropped-keeper.md), with an absent keeper and no room for a repair, as in a cluster of two, a ticket call waits until it times out. Since bug [280](bug-280-failed-disk-beside-an-absent-keeper.md) it waits beside a disk that fails, too. Since bug [1000](bug-1000-a-publish-confirmed-one-copy.md), an open ticket for a value that is short of a copy, in a full cluster, also waits for a silent host that keeps nothing (bug [1260](bug-1260-a-silent-host-holds-up-an-open-ticket.md)). Otherwise held. Load, allowing 8 s. Bystanders.
- **P57.** A malformed ticket, or one from another cluster, raises `BadHandle`. [api]
  - **Held**. Spot.

## Workers, names and expulsion

- **P58.** A worker that is paused for 29 s, or holds the GIL for minutes, loses nothing. [promises]
  - **Held**. Spot, with the default times.
- **P59.** After a pause of 33 s each of its handles raises `Expelled` from the first instant, whether the value is remote, cached or carried, and through a new worker too. It can connect again. [promises]
  - **Broken** in a known case by bug [800](bug-800-a-nodes-pause-spares-its-worker.md): a worker can outlive such a pause if its node was stopped for part of it, and no other host says that it ran meanwhile. Otherwise held. The same load as P9. Spot.
- **P60.** A host that is silent for 30 s is expelled with its workers. So is one that reaches only the registry, and the smaller side of a partition. Its node joins again by itself when it can. [promises, cluster]
  - **Broken** in a known case, in time, by bugs [59](bug-059-stranded-worker-keeps-its-handles.md), [109](bug-109-pause-of-over-30-seconds.md) and [863](bug-863-a-pause-that-begins-with-a-long-outage.md). It is also narrowed as P4 is. Otherwise held. Load, allowing 3 s. Spot.
- **P61.** A job that is suspended together with its nodes loses nothing, however long, and no call fails for it. [promises, cluster]
  - **Broken** in a known case by bug [1571](bug-1571-a-suspension-just-after-a-cut.md), by which a host that had just lost the registry is expelled, and bug [1572](bug-1572-a-short-fetch-after-a-suspension.md), by which a call with a short `timeout` fails. It is also narrowed: since the fixes of bugs [109](bug-109-pause-of-over-30-seconds.md) and [300](bug-300-suspension-after-a-cut.md), the hosts must stop and go on within 26 s of each other. Otherwise held. Spot, with the default times. Suspensions.
- **P62.** A node that is restarted on the same address replaces its old self at once, and starts empty. [promises, api]
  - **Broken** in a known case, in time, by bug [155](bug-155-sixty-nodes-on-four-cores-congest.md), if sixty nodes restart together on a few cores. It is also narrowed: since bugs [20](bug-020-node-starts-on-an-old-registry.md), [442](bug-442-a-rejecting-firewall.md), [443](bug-443-a-respelled-registry.md) and [748](bug-748-a-backup-of-an-earlier-cluster.md), a start waits if members are silent or rejected by a firewall, or if the node was moved to another etcd. Since bugs [743](bug-743-a-namesake.md) and [864](bug-864-a-namesake-strikes-a-host-that-answers.md), it waits for some seconds after a boot or on another machine. Otherwise held. Load, churn and spot.
- **P63.** A worker's name belongs to one live worker at a time. With `replace=True` senders switch within a second, and the old holder keeps its handles. [api]
  - **Broken** in a known case by bugs [20](bug-020-node-starts-on-an-old-registry.md), [140](bug-140-names-on-an-old-registry.md) and [240](bug-240-restore-after-a-pause-unfences-a-worker.md), each after the registry has lost something, and bugs [861](bug-861-an-old-name-record.md), [921](bug-921-a-reader-costs-a-holder-its-name.md) and [1554](bug-1554-an-interrupted-take-over.md), by which a holder loses its name to nobody. It is also narrowed: since bugs [140](bug-140-names-on-an-old-registry.md), [350](bug-350-expelling-one-of-a-quorum.md) and [801](bug-801-an-absent-host-is-not-counted.md), no name counts as free where no quorum answers, and with three hosts or more a take-over needs a quorum too, or raises `Unavailable`. Otherwise held. Fights. Spot.
- **P64.** `watch` completes only when that worker has left or been expelled: at once if its process ends, and after 30 s if it or its host falls silent. [api]
  - **Broken** in a known case, in time, by bugs [59](bug-059-stranded-worker-keeps-its-handles.md), [109](bug-109-pause-of-over-30-seconds.md), [800](bug-800-a-nodes-pause-spares-its-worker.md) and [863](bug-863-a-pause-that-begins-with-a-long-outage.md), since a host or a worker can be expelled late. It is also narrowed as P4 is. Otherwise held. Load: no live worker was reported dead. Spot. Fights.
- **P65.** `workers()` lists each live worker on every host that answers. `alive` is false once a worker is closed or known to be expelled. [api]
  - **Narrowed**: since bug [53](bug-053-workers-leaves-out-a-host.md), it waits or raises while any member is silent. Otherwise held. Spot. Fights.

## Memory

- **P66.** Reclaimed means as the operating system counts it, on every host that had a copy. Only 16 MB stays for good, beside `--reserve` and the one local copy of an array that a program keeps. [promises, brief]
  - **Broken** in a known case by bug [94](bug-094-a-killed-nodes-memory.md), if a node and its janitor are both killed. Otherwise held. Load: the kernel's count on each host at the end. Spot.
- **P67.** Values that a silent host owns, backs up or may hold are freed within 15 s of its return or expulsion. Every other value is freed on time. A host that was away frees its own copies within 15 s of its return. [promises, brief]
  - **Narrowed**: since bug [250](bug-250-old-edition-ends-before-the-new-is-confirmed.md), a replaced published object stays while all the keepers of its unconfirmed successor are away. Otherwise held. Spot: five hosts, of which one is paused.
- **P68.** `close`, a normal exit, a crash, garbage collection and the end of `with` all let go as `drop` does. [api, start]
  - **Narrowed**: since bug [230](bug-230-pool-results-die-with-another-worker.md), closing a program's worker does not let go of the results of its pools. Otherwise held. Spot: a close, an exit, an abort and a collection.
- **P69.** A worker that is paused until it is expelled keeps only its arrays and drafts, and loses the room of its unfinished calls. [limits]
  - **Broken** in a known case by bug [94](bug-094-a-killed-nodes-memory.md), if its node and that node's janitor are both killed. Otherwise held. Load and spot, as far as values go. The room of unfinished calls was not measured.
- **P70.** If a node is killed, its workers free its memory around the arrays that they keep. [limits]
  - **Broken** in a known case by bug [94](bug-094-a-killed-nodes-memory.md), if its janitor is killed too, and none of its workers is running. Otherwise held. Load and spot: nodes are killed.
- **P71.** `moorings ls` shows every held value that is not carried, as long as one keeper answers, and none that is past its 15 s. `moorings why` names every holder, and `stats()` counts each value once. [promises, watching]
  - **Narrowed**: since bug [441](bug-441-status-with-a-host-behind.md), these raise `Unavailable` while the hosts' views keep differing. Otherwise held. Load: `ls`. Spot: `why` and `stats()`.

## Published names

- **P72.** A name holds its handles until it is published again or unpublished, whatever becomes of the publisher or of any one host. P1 to P3 and P5 cover them. [promises, api]
  - **Broken** in a known case by bugs [1150](bug-1150-a-keeper-that-joins-unheard.md) and [1541](bug-1541-an-outsider-restores-beside-a-member.md), which lose a name's object after a restore, and bug [58](bug-058-handle-in-an-inner-pickle.md), by which a name does not hold a cached pickle. It is also narrowed: since bugs [20](bug-020-node-starts-on-an-old-registry.md), [25](bug-025-short-rollback.md) and [350](bug-350-expelling-one-of-a-quorum.md), nobody can look a name up where no quorum answers. That is so on the small side of a cut, and while the first of two hosts is silent (bug [290](bug-290-two-silent-hosts-hold-up-names.md)). Otherwise held. Load: names are checked as registers, through outages, rollbacks and restores. Sudden deaths.
- **P73.** `publish`, `unpublish`, `lookup` and each name in `published` take effect at one moment during the call. A lookup gives the latest object whose `publish` had returned, or a later one, and never a mixture. [promises, api]
  - **Broken** in a known case by bugs [20](bug-020-node-starts-on-an-old-registry.md), [25](bug-025-short-rollback.md) and [442](bug-442-a-rejecting-firewall.md), by which a lookup gives an older object or none, bugs [242](bug-242-restore-frees-a-republished-checkpoint.md), [305](bug-305-unpublish-without-its-keepers.md) and [833](bug-833-an-edition-in-a-group-of-a-lost-view.md), by which a restore brings back a name or gives the wrong edition, and bugs [1150](bug-1150-a-keeper-that-joins-unheard.md) and [1541](bug-1541-an-outsider-restores-beside-a-member.md), by which it leaves two histories, of which only one has the latest. It is also narrowed as P72 is. Otherwise held. The same load as P72. Fights.
- **P74.** After `Timeout`, `Unavailable` or `Expelled` the name means the old object or the new. After any other error it is unchanged. [api]
  - **Broken**, and seen on `185ccbe0`, by bug [1400](bug-1400-a-refused-change-was-made.md): a change that a signal's handler stops may have been made. Otherwise held. The same load as P72. Fights.
- **P75.** `NotFound` is raised only if nothing is published under the name, and never because a host or the registry is out, emptied or old. [checkpoints, cluster]
  - **Broken** in a known case by bugs [20](bug-020-node-starts-on-an-old-registry.md) and [442](bug-442-a-rejecting-firewall.md), and by bugs [1150](bug-1150-a-keeper-that-joins-unheard.md) and [1541](bug-1541-an-outsider-restores-beside-a-member.md), for a name that only the other history has. Otherwise held. The same load as P72. Fights.
- **P76.** A worker that has lost its own name gets `Refused` from `publish` and `unpublish`, and changes nothing once anybody has looked since. [promises, api]
  - **Broken** in a known case by bugs [140](bug-140-names-on-an-old-registry.md) and [240](bug-240-restore-after-a-pause-unfences-a-worker.md): a replaced worker can keep its name, and publish. By bugs [861](bug-861-an-old-name-record.md), [921](bug-921-a-reader-costs-a-holder-its-name.md) and [1554](bug-1554-an-interrupted-take-over.md), one that was never replaced is refused. Otherwise held. Spot. Fights.
- **P77.** Handles that were looked up stay valid when the name is replaced or removed, and the replaced object is then freed by itself. [api, checkpoints]
  - **Held**. The same load as P72. The wait of bug [250](bug-250-old-edition-ends-before-the-new-is-confirmed.md) counts against P67.

## The registry

- **P78.** While the registry is down nothing is lost and nobody is expelled. Puts, messages and fetches go on for 30 s, and then wait until it is back. [cluster, promises]
  - **Narrowed**: since bug [137](bug-137-sender-that-cannot-learn-of-a-take-over.md), a call by name waits from the first second of an outage if a member is unheard too, or has gone since the node last read the registry. This judge excuses that wait. Otherwise held. Load: outages of the registry, beside other faults. Bystanders.
- **P79.** Nobody is expelled while fewer than half of the nodes can renew with the registry. [promises]
  - **Narrowed**: since bug [108](bug-108-most-hosts-dead.md), a majority that neither renews nor answers is expelled, as P4 demands. Otherwise held. Load: no expulsion during an outage of the registry.
- **P80.** If the registry is emptied, goes back to old data or gets a forged record, the nodes stall, keep their values and workers, and expel nobody. [cluster, security]
  - **Broken** in a known case by bug [20](bug-020-node-starts-on-an-old-registry.md), by which a new host expels the others on an old registry, bugs [25](bug-025-short-rollback.md), [140](bug-140-names-on-an-old-registry.md) and [442](bug-442-a-rejecting-firewall.md), by which a loss goes unnoticed, and bug [861](bug-861-an-old-name-record.md), by which one old record costs a worker its name. Otherwise held. Load: etcd loses data. Spot: an altered view.
- **P81.** `moorings restore` ends such a stall within a second, changes nothing on a sound registry, and can be run again. Each published name then means what its last publisher was told, or something newer. [cluster]
  - **Broken** in a known case by bugs [242](bug-242-restore-frees-a-republished-checkpoint.md), [305](bug-305-unpublish-without-its-keepers.md), [833](bug-833-an-edition-in-a-group-of-a-lost-view.md), [1150](bug-1150-a-keeper-that-joins-unheard.md) and [1541](bug-1541-an-outsider-restores-beside-a-member.md): after a restore a name can be back, lost or of the wrong edition, and by the last two a live host stalls for good. It is also narrowed: since bug [249](bug-249-paused-restore-goes-on.md), of two restores at once one fails, and since bug [335](bug-335-restore-without-a-successor-that-left.md) a worker's damaged name may not be put back. Since bug [1541](bug-1541-an-outsider-restores-beside-a-member.md) a restore on an expelled keeper takes 4 s longer. Since bug [980](bug-980-without-gives-up-a-live-newcomer.md) a plain restore is refused more widely: for any node that a member has a link with and whose join none has read, even if it has published nothing, and even if `--without` names another host. It must then be run on such a node, or given again with their ids. Otherwise held. Load: restores after etcd has lost data. Churn: restores of a sound registry. Spot.
- **P82.** `moorings expel` without `--dead` loses no saved value. `--dead` is refused for a host that answers. [cluster]
  - **Broken** in a known case by bug [6](bug-006-failed-expel-strikes-later.md): a `--dead` that is on its way to a stopped registry can strike a host that answers again. By bug [1150](bug-1150-a-keeper-that-joins-unheard.md), what only an expelled host keeps is lost if the registry loses its return. Otherwise held. Churn: `expel`. Spot.
- **P83.** A node whose secret, wire version, `--expel-after`, `--copies` or `--encrypt-values` differs from its cluster's refuses to join. [cluster, limits]
  - **Held**. Spot, but for the wire version.

## Spilling

- **P84.** With `--spill-directory`, a cluster keeps more than its memory holds, and every promise covers spilled copies. Any value that fits in `--memory` can be put and fetched. Nothing is written while memory suffices. [cluster]
  - **Narrowed**: since bug [280](bug-280-failed-disk-beside-an-absent-keeper.md), P22 and P56 don't cover a disk that fails. Otherwise held. Load and churn with stores that spill. Spot. Floods and sudden deaths.
- **P85.** A damaged spilled copy is never served: it is fetched again from another keeper. With no good copy, that value alone raises `ValueLost`. [cluster, promises]
  - **Held**. Load and churn: one host's files damaged.
- **P86.** A full or slow disk loses nothing. Puts then raise `StoreFull` after 20 s. [cluster]
  - **Held**. Load: a full disk. A slow one only with `moorings check`, on `76aa8d6`.
- **P87.** A dropped value leaves the disk as promptly as memory. The directory looks empty, its room is free when the node ends, and nothing comes back after a restart. [cluster]
  - **Held**. Load: the disk's use at the end. Spot.

## asyncio and other tools

- **P88.** `moorings.aio` keeps every promise above. Sends to one receiver arrive in the order in which they began to run. [asyncio]
  - **Broken** in a known case by bugs [433](bug-433-inner-pickle-ignores-the-timeout.md) and [853](bug-853-the-search-stops-the-loop.md), and by whatever breaks the promises above for both interfaces. Otherwise held. Load: a fifth of most calls use asyncio. Spot.
- **P89.** A cancelled call loses no message and leaks nothing: a `recv` has taken nothing, a `send` has sent nothing (unless it has thousands of handles), a `loads` can be tried again, and the rest have let go of all that they had. [asyncio]
  - **Broken** in a known case by bug [228](bug-228-second-pickling-leaks.md): a cancelled `send` leaves the ticket of a pickle that `__getstate__` made. Otherwise held. Load: calls are cancelled. Spot.
- **P90.** A handle can be an argument or a result in process pools, with any start method, and the result outlives the process that made it. [process-pools]
  - **Held**. Spot: three start methods. No faults.
- **P91.** With `moorings.dask`, retries, cancelling, work stealing and killed workers free nothing early and leave nothing behind. [dask]
  - **Broken** in a known case by bugs [228](bug-228-second-pickling-leaks.md), [890](bug-890-a-late-handles-ticket-outlives-its-worker.md) and [1104](bug-1104-a-shuffles-ticket-outlives-its-maker.md), which leave a ticket behind, and bug [1120](bug-1120-a-scripts-class-keeps-its-handles.md), by which a script's class keeps a dropped handle. Otherwise held. Spot: a cancel and a killed Dask worker. No node died, and work stealing was not forced.
- **P92.** With `moorings.mpi`, the sender may drop or leave as soon as the call returns. If a rank fails in a collective, the others raise and don't hang. [mpi]
  - **Held**. Spot: three ranks.
- **P93.** In C and Fortran, a fetched array stays valid until `moorings_unpin`, even after a drop or the node's death, and has the shape and order that the table gives. [c-and-fortran]
  - **Held**. Spot, in Fortran only: an array is kept through its node's death.
- **P94.** An xarray object comes back identical, with its coordinates, attributes and encoding. [xarray]
  - **Held**. Spot: one dataset.
- **P95.** `LocalCluster`, `moorings up` and `moorings run` stop their nodes when they end in any way, and leave nothing behind. `run` exits with its command's code. [api, cluster]
  - **Held**. Spot: all three, under SIGKILL and SIGTERM.

## Security

- **P96.** Nobody without the secret can run code in a cluster, change its data or join it. A node refuses to listen beyond loopback without one. [security, errors]
  - **Held**. Spot: a node with another secret, and one with none. No crafted attack.
- **P97.** Between hosts nothing can be altered, replayed or reordered unnoticed. Nothing can be read but the elements of a plain array, and not those with `--encrypt-values`. [security]
  - **Held**. Spot, through a proxy, with and without `--encrypt-values`: the traffic is searched, and bytes are flipped, replayed, swapped and spliced.
- **P98.** Registry records are sealed, and bound to their key and cluster. A writer without the secret can't join, or send traffic to another host. [security]
  - **Held**. Spot: an altered view, and another cluster's.
- **P99.** A node serves only its own user, and a worker refuses another user's node. Values and spilled copies have no name in any filesystem. [security]
  - **Held**. Spot: the names of files, and another user as a worker. Not another user's node.
- **P100.** The page never serves a value's bytes and can change nothing. Beyond loopback it needs its token. [security]
  - **Held**. Spot, with the token too.
- **P101.** Garbage on a port, a socket or a worker's shared memory closes only that connection, or expels only that worker. Strangers' connections don't keep members out. [security]
  - **Held**. Spot: garbage on a port, a socket and a worker's shared memory, and 400 strangers.

## Added to the list

The documents at f7ed91f promise these too.

- **P102.** Hosts can join at any time, and a restart brings a drained host back. [cluster]
  - **Broken** in a known case by bug [1150](bug-1150-a-keeper-that-joins-unheard.md): a host that joins again while it is cut off, just before the registry is lost, can be shut out. Otherwise held. Load and churn: hosts are restarted. Spot: a drained one.
- **P103.** A capped link, lost packets or a starved node need no action to keep the other hosts going. The slow host keeps what it has. [cluster]
  - **Broken** in a known case by bug [912](bug-912-two-walled-hosts.md): hosts behind a firewall that drops full packets count as backups, though the others can't read from them. Otherwise held. Load, for right answers: capped and lossy links. Bystanders, for the time.
- **P104.** `moorings run` passes signals on, and its nodes stay up while the command deals with them. If a node's process ends, the others carry on, and are told that it is dead. [cluster]
  - **Held**. Spot: SIGTERM, and a node's death.
- **P105.** Values never change. A stray write to a fetched array faults. [limits, security]
  - **Held**. Spot: a stray write faults. The load of P29.
- **P106.** Handles to one value are equal and hash alike. A handle may be dropped while `fetch_async` runs. An index that is not basic raises `BadIndex`, and `np.asarray` of anything but an array `Refused`. [api]
  - **Held**. Spot.
- **P107.** A worker stays in the cluster until it is closed or its process ends, even if nothing refers to it. [api]
  - **Held**. Spot.
- **P108.** In `recv(sender=)` a name means its present holder, and a `recv` that is waiting follows a take-over. While nobody has the name, it means the last holder. [api]
  - **Held**. Spot. Fights.
- **P109.** Lambdas, and a notebook's functions and classes, travel with their definitions and the handles in them. Running a cell again stops the clusters that it started before. [notebooks]
  - **Broken** in a known case by bug [1023](bug-1023-dask-and-a-notebooks-editions.md), by which an object takes on another edition's definition, and bugs [1026](bug-1026-a-relayed-class-is-another.md), [1531](bug-1531-a-failed-load-loses-the-orders.md), [1532](bug-1532-a-cache-reorders-a-set.md), [1533](bug-1533-a-class-with-a-masked-array-is-another.md), [1534](bug-1534-an-enumeration-with-a-masked-array-is-two.md) and [1604](bug-1604-a-big-endian-masked-array.md), by which one class arrives as two. It is also narrowed: since bug [238](bug-238-notebook-class-that-uses-a-worker.md), a definition that uses a worker, a lock or a file raises where the receiver's differs. Since bug [229](bug-229-notebook-class-refilled.md), two editions of a class arrive as two classes. Otherwise held. Spot: a lambda with a handle. Not in a notebook.
- **P110.** C and Fortran store the elements that they are given, even of a section with gaps, and share messages, tickets and names with Python. [c-and-fortran]
  - **Broken** in a known case by bugs [30](bug-030-fortran-argument-forms.md), [429](bug-429-fortran-forms.md) and [1424](bug-1424-an-empty-fortran-expression.md): Fortran refuses some empty sections, an empty expression, and a pointer that is undefined. Otherwise held. Spot: a Fortran section with gaps. Not C.
- **P111.** With `moorings.dask`, a task's arguments live until Dask forgets the task, and its result until Dask releases it. A handle that could not be passed on never gives another value's bytes. [dask]
  - **Broken** in a known case by bug [1120](bug-1120-a-scripts-class-keeps-its-handles.md): a handle in a script's class outlives the task. By bug [1425](bug-1425-a-result-ends-with-the-users-worker.md) a handle inside a result's list, dict or object ends with the worker that put it. No wrong bytes are known. Otherwise held. The spot check of P91.
- **P112.** With `moorings.mpi`, a message keeps its values until it is received or its receiver is gone. A send to a rank that has gone raises `PeerGone`. [mpi]
  - **Held**. Spot: three ranks.
- **P113.** What is selected from the lazy object of `moorings.xarray.store` equals that selection of the original. Its handles are dropped when it is garbage. [xarray]
  - **Broken** in a known case by bug [1552](bug-1552-array-equal-hides-other-errors.md): if it can't be read, `numpy.array_equal` calls it unequal, and raises nothing. Otherwise held. Spot.
- **P114.** `moorings cancel` and `moorings unpublish` free what they name. `lookup` waits for an unknown name for its `timeout`, `published` is sorted, and `unpublish` says whether there was such a name. [watching, api]
  - **Held**. Spot.
- **P115.** `status`, `stats()` and the metrics count the values that are short of a backup, unavailable or lost, and name absent keepers, broken pairs and slow hosts. [watching]
  - **Broken** in a known case by bug [54](bug-054-a-lost-checkpoint-was-not-counted.md), by which a lost value that only an open ticket holds is not counted, and bug [912](bug-912-two-walled-hosts.md), by which a copy out of reach counts as a backup. Otherwise held. Spot, with a silent host. Load and churn: deaths follow what `status` says. Broken pairs and slow hosts were not checked.
- **P116.** A crash while the guide's `save` writes a checkpoint leaves the old file or the new. [checkpoints]
  - **Held**. Spot: 40 kills during the guide's `save`. No power cut.
- **P117.** Clusters with different prefixes can share one etcd, and its history is compacted so that it does not fill up. [cluster]
  - **Held**. Spot: two prefixes in one etcd, and compaction.
- **P118.** Freed pages go back at once when the host or its cgroup is short of memory, and `--reserve` never goes back. [cluster]
  - **Held**. Spot: a host, and both kinds of cgroup. The kernel's figures were staged, so no host was really short.
- **P119.** `moorings check` exits with 0 only if every promise held. [promises]
  - **Broken** in a known case: [its judge passes over](../docs/promises.md) part of bug [96](bug-096-node-dies-in-ticket-call.md), and unflushed messages. Otherwise held. Spot: it exits with 0 on a quiet run, and not after hidden wrong bytes, hidden deaths or Ctrl-C. On `e3761ff`, nor after a leak or a killed load.

The documents at `76aa8d6` promise these too. The pages about Dask, MPI, C and notebooks were not compared with the list again.

- **P120.** A published object replaces the old one only when it is safe, with all its copies. [checkpoints]
  - **Broken** in a known case by bug [912](bug-912-two-walled-hosts.md), by which a copy out of reach counts. A value that is lost already, inside a container, does not stop a `publish`, which the project rules to be P47 and [no bug](bug-1180-a-published-container-with-a-lost-value.md). Otherwise held. Sudden deaths. Spot: the first case of bug [1000](bug-1000-a-publish-confirmed-one-copy.md).
- **P121.** An operator's command that has failed or was interrupted is not carried out later. [cluster]
  - **Broken** in a known case by bug [6](bug-006-failed-expel-strikes-later.md): an `expel --dead` that is on its way to a stopped registry is carried out when that wakes. Otherwise held. Spot.
- **P122.** A host that can't be dialled, or can't dial, is warned of within about 9 s. Its copies move, no put or drain relies on it, its own puts raise `NotSaved`, and it is used again once that is mended. [cluster]
  - **Broken** in a known case by bug [912](bug-912-two-walled-hosts.md), by which two such hosts vouch for each other, and bug [911](bug-911-the-sound-host-of-two.md), by which the sound host of two is shut off too. Otherwise held. Spot.
- **P123.** A drain that is refused is undone. Any other lasts, even through an expulsion, until the node is restarted. [cluster]
  - **Held**. Spot.
- **P124.** A process that wakes to find a new node at its address exits, and harms nothing. [cluster]
  - **Broken** in a known case by bug [864](bug-864-a-namesake-strikes-a-host-that-answers.md): a lone member that lacks the registry is taken for dead by its namesake, and what only it kept is lost. Otherwise held. Spot.
- **P125.** A call in which a signal's handler raises is undone: a `recv` has taken nothing, a `send` has sent nothing, and a load has spent nothing. [api]
  - **Broken**, and seen on `185ccbe0`, by bug [1400](bug-1400-a-refused-change-was-made.md), for a `publish` or `unpublish`. In known cases so it is by bug [1553](bug-1553-an-interrupted-cancel.md), for a `cancel`, bug [1554](bug-1554-an-interrupted-take-over.md), for a take-over, bug [317](bug-317-interrupted-after-an-inner-pickle.md), for a pickle inside a plain pickle, and bug [332](bug-332-signal-in-the-last-step.md), for an indirect call. Otherwise held. The spot check of P54.
- **P126.** A future's callback may wait for another future. [api]
  - **Held**. Spot.
- **P127.** A read error is not damage: the file is kept, and a block counts as bad only if it keeps failing for `--expel-after` while the disk works. [cluster]
  - **Held**. Spot: a disk that fails every read for over three times `--expel-after`, a block that recovers just in time, and one that never does.
- **P128.** Certificates for etcd that are renewed in place are used for each new connection. [cluster]
  - **Held**. Spot: etcd comes back under another authority. The old files fail, and the new work with no restart.
- **P129.** A node with its `.members` file that starts on an emptied or old registry waits for the restore. [cluster]
  - **Broken** in a known case by bug [442](bug-442-a-rejecting-firewall.md): behind a firewall that resets, it founds a second cluster. Otherwise held. Spot.
- **P130.** A lone host, or one whose only peers are drained, refuses to make an open ticket, with `NotSaved`. [promises]
  - **Held**. Spot.
- **P131.** A lost message fails every flush that is under way, and one flush of each thread or task that had sent to that receiver. [api]
  - **Held**. Spot.
- **P132.** A message that is larger than its receiver's store raises `StoreFull` there, its handles are dropped, and later ones arrive. [errors]
  - **Held**. Spot.
- **P133.** `status` names the hosts whose copies would not fit on the others. [cluster, watching]
  - **Held**. Spot.
- **P134.** Smaller puts and backups give way to a large one while its room is coming free. [cluster]
  - **Held**. Spot.
- **P135.** On a host that spills, a put does not wait for a long fetch. [cluster]
  - **Held**. Spot.
- **P136.** `why` and `ls` follow a value that was saved again under another id. [watching]
  - **Held**. Spot.

## Where a document weakens the brief

Each row is a case in which the documents at f7ed91f excuse what the brief does not. The brief's wording stands, so each is a broken promise if it can be made to happen.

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

## The last check

It was made on `a9ce0f56`, after the last fixes, by someone who wrote none of the code. It had the recorders and judges of [the check on `185ccbe0`](#the-check-on-185ccbe0), other seeds, and new spot checks for the four promises that that had left out.
The verdicts above count the README's known issues as they stood on that commit.

| what | how much |
| --- | --- |
| load and storms | 14 runs on 2 to 6 hosts, with 1 to 3 copies and an `--expel-after` of 4 or 8 s, each on two cores: 388,743 calls, 60,888 puts, 77,381 fetches compared, 78,397 messages, and 412 faults with 117 deaths of nodes. Four runs had small or spilling stores. |
| of those, storms | 8 runs of short faults that overlap, with 5 old or emptied registries, 282 operators' commands, 242 forks, and 20,483 calls that a signal's handler ended. |
| spot | 43 cases, and 9 more for P116, P119, P127 and P128. All held. |
| spoilt records | The judge of the load named each of 19, and that of the storms each of 20. |

Every node, worker and member of etcd was a process. No run was repeated. **No fetch gave wrong bytes, no saved value was lost within the promises, and none was freed early but with an unflushed message.**

| alarm | promises | cause |
| --- | --- | --- |
| 56 messages, in 9 runs, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). There was no other alarm. |

The known cases were not run, and the runs did not aim at what the last fixes changed: firewalls, the races of a restore, Dask and a notebook's classes. Nor were there separate machines, a load near Tidewater's, load with the default 30 s, or `make audit`.
Churn, fights, floods, sudden deaths, bystanders and runs of suspensions were not repeated, nor was load with damaged files or with plain pickles that fail. Where a verdict names those, it rests on earlier checks.
The spot checks were also narrower than some verdicts say. They had no Fortran or notebook, no replayed or reordered traffic, no second user, no token for the page, no compaction, no shortage of memory, and no process that wakes beside its successor.
The judge of the storms excuses no loss, since each death waits until `status` calls everything whole. But it asks no cause of `Timeout` or `Unavailable`, and lets an interrupted `publish` take effect, so it can't see bug [1400](bug-1400-a-refused-change-was-made.md). The judge of the load has the blind spots [of the first](#how-it-was-checked).

### The check on `185ccbe0`

Another tester made it before the last fixes, and wrote the storms and their judge. It had 52 runs of load and storms, on 2 to 9 hosts, with 1, 2, 3 and 5 copies: 1,457,739 calls, 228,230 puts, 281,222 fetches compared, 289,798 messages, and 2,211 faults with 574 deaths of nodes.
All 43 spot checks held, after one that had raised in its own code was mended. The two judges named each of 19 and 20 spoilt records.
Then 57 promises held, 60 were broken, of which 7 were seen to break, 15 were narrowed and 4 were not checked. That leaves out other testers' finds on that commit, which [the list of bugs](bug-list.md) has from 1420 on.
No fetch gave wrong bytes, no saved value was lost within the promises, and none was freed early but with an unflushed message.

| alarm | promises | cause |
| --- | --- | --- |
| 127 messages ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| 8 values were kept by the ticket of a `dumps` that did not return. In the 7 that were traced, its process and node both died. | P5, P11, P55 | Bug [96](bug-096-node-dies-in-ticket-call.md). |
| 2 more were kept where only the worker was killed, within 5 ms of starting `dumps`. | P5, P11, P55 | That fits W19. The record can't tell it from a call that had returned. |
| Outside the load, a `publish` that raised `Refused` or was interrupted had changed the name. | P74, P125 | Bug [1400](bug-1400-a-refused-change-was-made.md), which was new. Its `Refused` has been fixed. |
| 4 `publish` calls passed a timeout of 3 s with no fault, in one run. | none counted | Probably too few cores: a worker was 0.6 s late, and etcd logged slow requests. The same seed then held. |

The project's own `make audit AUDIT=full` also held on `185ccbe0`, in both its runs, with 1,024 workers and about 3 million handles. It took 11 minutes on 32 cores.

### The check on `e3761ff`

It was made by someone who wrote none of the code, with the recorder and judge of [the check on `76aa8d6`](#the-check-on-76aa8d6), and other seeds.
Then 61 promises held, 60 were broken, of which 8 were seen to break, and 15 were narrowed. That counts the README's known issues as they stood on `eded834`.

| what | how much |
| --- | --- |
| load | 9 runs on 4 or 5 hosts, each on two cores. One had the default 30 s, and the rest an `--expel-after` of 8 to 12 s. They took 1,063 s: 381,024 calls, 57,624 puts, 85,325 fetches compared, 95,592 messages, and 140 faults with 19 deaths of nodes. In 12 of those faults etcd lost data. |
| churn | 16 clusters, which all held. |
| fights | 3 clusters in which workers fight for names, and publish, under 39 faults. All held. |
| floods | 5 clusters with small stores: 22,163 messages, chosen by sender and tag, under 49 faults, with 11 hosts drained and killed. None came twice or out of order, and none that was flushed was lost. |
| sudden deaths | 4 clusters with 29 deaths, most in the instant after a confirmation, and 34 other faults. All 424 values that had to survive were read. |
| bystanders | 6 clusters with the default times, and 8,182 puts, beside faults that the sound hosts must go round. None of their calls failed or was late. |
| suspensions | 2 with the default times, in which each process stops and goes on at its own moment. Both held. |
| spot | 62 held. Among them are two random programs against an exact model, and the first cases of bugs 700 to 702, 1000 and 1001. One more failed, and so did a check of P37. |

In churn, fights, floods, sudden deaths and bystanders, each node is a process, and the workers are threads of one more.
No run was repeated, and no worker of the load was scheduled late. **No fetch gave wrong bytes, no saved value was lost unless `--copies` hosts died before its repair, and none was freed early but with an unflushed message.**

| alarm | promises | cause |
| --- | --- | --- |
| 40 messages of the load, in 4 runs, and 42 of the floods, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| 3 values were kept by tickets of `dumps` calls whose process and node both died. | P5, P11, P55 | Bug [96](bug-096-node-dies-in-ticket-call.md). |
| A node with a store of 32 MiB took 3.1 to 3.3 times that, in 3 runs of 3. These ran on `771165b`, a few commits earlier. | P37 | Bug [1350](bug-1350-a-tiny-store-passes-its-bound.md), which was new. |
| The first script of bug [1000](bug-1000-a-publish-confirmed-one-copy.md) still ends in `ValueLost` in its case with no room. | none counted | Its `publish` now times out. A listing showed the old checkpoint's body on just the two hosts that die, and the third has no room to repair that group (W7). |

Of these two checks, only that on `76aa8d6` had load on two hosts, with full stores, with no room for a repair, with keepers that die in turn, with damaged files, beside a dead node's memory, or with plain pickles that fail.
Neither had separate machines, a load near Tidewater's or a real shortage of memory, and neither aimed at the known races of a restore. No restore of the load was refused for a newcomer.
The promises about Dask, MPI, pools, C and security have only their spot checks. The judge has the blind spots [of the first](#how-it-was-checked), and its own test was not run again.

### The check on `76aa8d6`

Another tester made it, and added P120 to P136 and the five runs with one aim. Then 63 promises held, 59 were broken, of which 12 were seen to break, and 14 were narrowed. Other testers' finds on that commit named 5 of those that had held.
There were 27 runs of load, with 966,904 calls, and 376 faults with 68 deaths of nodes. There were also 45 clusters of churn, 32 of fights, 41 of floods, 25 of sudden deaths with 197 deaths, 18 of bystanders, 16 suspensions and 59 spot checks. The judge named each of 19 spoilt records.
No fetch gave wrong bytes, and no value was lost unless `--copies` hosts died before its repair.

| alarm | promises | cause |
| --- | --- | --- |
| 115 messages of the load, and 235 of the floods, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| 1 value was kept by a `dumps` that did not return, and 2 by a ticket whose loader's host was cut off and killed just after the load. | P5, P11, P50, P52, P55 | Bug [96](bug-096-node-dies-in-ticket-call.md). |
| 68 values were kept, in the run that makes plain pickles fail. | P5 | Bug [97](bug-097-failed-pickle-leaks.md). For 4 the record can't tell that from bug 96. |
| A checkpoint was confirmed between two deaths, and lost to the second. | P8, P50, P72, P120 | Bug [1000](bug-1000-a-publish-confirmed-one-copy.md), which was new. |
| Puts failed on a host whose detours worked. | P12, P48 | Bug [1001](bug-1001-detours-shut-a-sound-host-off.md), which was new, and has been fixed. |
| Five holders lost a name to take-overs that all raised. | none counted | Bug [921](bug-921-a-reader-costs-a-holder-its-name.md), or the loss of a quorum. The record can't tell which. |
| In one flood, values stayed until the receivers closed. | none counted | Probably the harness, which had not cancelled the tickets in lost messages. That record was not kept. With that mended, 17 clusters held. |

16 earlier suspensions are not counted, since the harness took a poll's rightful `Timeout` for a failure.

### The check on `5d80e5a`

It was made by someone who wrote none of the code, with the recorder and judge of [the check on `fe3c4e0`](#the-check-on-fe3c4e0), and other seeds.
Then 52 promises of 119 held, 54 were broken, of which 5 were seen to break, and 13 were narrowed. That counts the README's known issues on that commit, and [the bugs found since](#found-since), which it has even if a later commit mends them.

| what | how much |
| --- | --- |
| load | 13 runs on 2 to 5 hosts, each on one or two cores, with an `--expel-after` of 8 to 12 s. They took 1,302 s: 397,115 calls, 61,879 puts, 87,108 fetches compared, 98,098 messages, and 142 faults with 31 deaths of nodes. |
| churn | 27 clusters of 3 to 9 hosts, which all held: 4,905 views, 32,189 fetches compared, 227 pauses, 44 cuts, 149 expulsions and 40,368 races for a ticket. |
| spot | 40 cases, two random programs against an exact model of what is stored, and the first cases of bugs 700 to 702. All held. |

No run was repeated, and no worker was scheduled late, though other scripts at times shared the cores. **No fetch gave wrong bytes, no saved value was lost unless all its keepers died at once, and none was freed early but with an unflushed message.**

| alarm | promises | cause |
| --- | --- | --- |
| 19 messages, in 4 runs, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| 2 values were kept by the tickets of a `dumps` whose process and node both died. | P5, P11, P55 | Bug [96](bug-096-node-dies-in-ticket-call.md). |
| 18 values were kept, in the run that makes plain pickles fail. | P5 | Bug [97](bug-097-failed-pickle-leaks.md). For one of them the record can't tell that from bug 96. |

That is all that this check saw break. The known cases were not run, but for bug 893: their verdicts rest on the README, or on the reports of those who found them.
Nor were the judge's own test, separate machines, or a load near Tidewater's. There was no time for load with the default 30 s, with random faults beside full stores, or with keepers that die in turn.
The load met no crafted attack, slow disk, shortage of memory, signal that raises or fight for a name, and it does not aim at the races of a restore. It has the blind spots [of the first](#how-it-was-checked).

### Found since

Other testers showed these on real processes. [The list of bugs](bug-list.md) and [the README](../README.md#known-issues) say what has been mended.

| bug | what happens on `5d80e5a` |
| --- | --- |
| 893 | A script's class method uses the sender's globals, if a lambda is in the message. |
| 914 | A lossy backup that gets a value now and then is not replaced, so a second death loses values. |
| 920 | A suspended job loses hosts, if one host had just lacked the registry. |
| 921 | Beside a busy reader, a take-over that times out costs the holder its name. |
| 922 | A worker that is paused before its first heartbeat is spared by a stop of its node. |
| 940 | Withheld copies on a full disk keep out their own replacements. |
| 941 | What a node sets aside for waiting messages has no bound. It reached 5.7 times `--memory`. |
| 950 | A backup that was made in lost views frees a checkpoint that was confirmed since. |
| 951 | A node that is given a lost node's id loses its first messages. |
| 952, 954 | A sweep or a restore skips the views of live hosts, which stall for good, with their checkpoints. |
| 953 | A host that was left out of a restore comes back, and confirmed checkpoints are removed. |
| 960 | A handle in a Dask task's exception can replace that by another. |
| 961 | A passing fault fails a peer-to-peer rechunk for good. |
| 962 | With Dask's shards in memory, a node's restart voids the handles in a rechunk. |
| 963 | A `find_class` with the same decorator as its base's still has bug 317. |

### The check on `fe3c4e0`

Another tester made 26 runs of load, with 947,726 calls, and 330 faults with 65 deaths of nodes. There were also 95 clusters of churn and 40 spot checks, and the judge named each of 19 spoilt records.
Then 54 promises held, 52 were broken, of which 12 were seen to break, and 13 were narrowed. Other testers' finds on that commit named 16 of those that had held.
No fetch gave wrong bytes, and no saved value was lost unless all its keepers died at once. It saw unflushed messages, bugs [96](bug-096-node-dies-in-ticket-call.md) and [97](bug-097-failed-pickle-leaks.md) and probably 620, and found bugs [800](bug-800-a-nodes-pause-spares-its-worker.md), [701](bug-701-a-closed-worker-drops-withdrawals.md) and [702](bug-702-an-exit-reopens-loads.md).

### The check on `b3f7996`

It was made on `b3f7996` by someone who wrote none of the code, with the recorder, judge and seeds of [a check on `5aaf425`](#the-check-on-5aaf425).
Then 54 promises held, 52 were broken, of which 4 were seen to break, and 13 were narrowed. That counts the known issues as the README had them on `ccfad3c`, and [the bugs found after it](#found-after-b3f7996), which `b3f7996` has even if a later commit mends them.
The next commits changed take-overs, restores, `why`, the `.members` file, Dask and NumPy's use of a handle. Their costs narrowed P63 further, since a take-over that loses its quorum leaves the name with nobody.

| what | how much |
| --- | --- |
| load | 10 runs on 4 or 5 hosts, each on two cores. One had the default 30 s, and the rest an `--expel-after` of 8 or 10 s. They took 1,154 s: 375,000 calls, 57,000 puts, 83,000 fetches compared, 94,000 messages, and 144 faults with 29 deaths of nodes. |
| churn | 28 clusters of 3 to 9 hosts: 6,402 views, 41,000 fetches compared, 198 pauses, 65 cuts, 143 expulsions, 37 kills and 106 drained hosts. 26 held, and two left a ticket. |
| spot | 40 cases, which all held, and the first cases of bugs 400 to 403, of which the last three held. |

No run was repeated or cut short, and no worker was scheduled late. **No fetch gave wrong bytes, no saved value was lost, and none was freed early but with an unflushed message.**
The judge named 17 of 19 spoilt copies of one record. It missed the two for P4, there and in six other records, since it holds an expulsion to its time only while no other fault is near. It named both in the clean record of an extra run with no faults, which was stopped before its end and is not counted above.

| alarm | promises | cause |
| --- | --- | --- |
| 41 messages, in two runs, ended with their senders' hosts. None left a gap. | P3, P40 | They were [not flushed](#unflushed-messages). |
| Two clusters of churn each left one open ticket that nobody had. Its maker's node had been killed, and its process lived on. | P5, P55 | Probably bug 620, which was new, and has been fixed since. |
| The script of bug [400](bug-400-why-calls-a-held-value-freed.md) failed. | none | Its own mistake. `why` named the holder, but it looks for the handle's id in the `id` of `ls`, where the fix gives `first_id`. A copy that looks there passed. |

**Bug 620** is a hole in the fix of bug [96](bug-096-node-dies-in-ticket-call.md). A node is killed while `dumps` waits for an owner that is briefly paused, and the process withdraws the ticket through another of its workers.
The owner reads that withdrawal before the dead node's request, and so keeps the ticket until `moorings cancel`. A script showed it in three runs of three, and in none of five trials in which the withdrawal came second.
Both records of churn fit that, one with a paused host and one with a slow link, but they don't prove it.

The known cases were not run here: their verdicts rest on the README and its tests, or on the scripts of those who found them. Nor were `make audit`, separate machines, or a load near Tidewater's.
There was no time for four kinds of run: two hosts, two deaths at once, a repair with no room, and a dead node's memory beside paused workers.
The load met no crafted attack, slow disk, shortage of memory or signal that raises, and no store was filled on purpose. It hardly takes names over, and it has the blind spots [of the first](#how-it-was-checked).

### Found after `b3f7996`

Testers who attacked the newest fixes showed these on real processes, and bugs [518](bug-518-a-restore-passes-over-a-changed-name.md) and [519](bug-519-a-sweep-closes-the-wrong-discard.md) are as recent. This check met none of them. [The README](../README.md#known-issues) says what is still open.

| bug | in the fix of | what happens on `b3f7996` |
| --- | --- | --- |
| 544 | [400](bug-400-why-calls-a-held-value-freed.md) | `why` calls a value freed, if it was saved again and its keepers are silent. |
| 550 | [445](bug-445-a-late-claim.md) | Two take-overs are called off. The holder is refused, and never told. |
| 551, 555 | [140](bug-140-names-on-an-old-registry.md) | A replaced worker publishes after a rollback, if the host that was told of the take-over has restarted, or new hosts made its quorum. |
| 552 | [140](bug-140-names-on-an-old-registry.md) | A take-over that loses its quorum has the name for 10 s, and then raises. Meanwhile the holder is refused, and messages to the name are lost. |
| 553 | [335](bug-335-restore-without-a-successor-that-left.md) | A restore that mends the view too leaves a damaged name out, until a second restore. |
| 554 | [443](bug-443-a-respelled-registry.md) | A node founds a second cluster on an emptied registry whose old path no longer resolves. |
| [556](bug-556-a-restore-misses-a-late-answer.md) | | A restore misses a view whose answer is on its way, and the stall goes on until a second restore. |
| 560 | [421](bug-421-list-of-scalar-handles.md) | Pandas takes every handle for a scalar. |
| 562 | [425](bug-425-dask-shuffle-leaves-tickets.md) | A node's restart frees the values in a Dask shuffle. |
| 564 | [323](bug-323-dask-worker-dies-in-run.md) | A Dask worker with a contact address keeps what it returns from `run`. |
| 565 | [430](bug-430-dask-void-result-hangs-its-dependents.md) | A passing error turns a Dask result into a lasting `LostHandle`. |
| [600](bug-600-a-rollback-during-a-restore.md), [601](bug-601-a-name-comes-back-from-an-earlier-run.md) | [513](bug-513-a-failed-unpublish-strikes-later.md), [512](bug-512-late-news-displaces-an-edition.md) | A name that was unpublished is back after a restore, and raises `ValueLost`. |
| 602 | [517](bug-517-a-backup-of-an-undone-commit.md) | A restore frees a confirmed edition for one that was undone, whose keepers have died. |
| 603, 604 | [511](bug-511-an-older-edition-for-a-lost-one.md) | A restore gives an older edition in place of a lost one. |
| 605 | [242](bug-242-restore-frees-a-republished-checkpoint.md) | Hosts that restart in turn, while the names are unsettled, forget an `unpublish`. |
| 606 | [513](bug-513-a-failed-unpublish-strikes-later.md) | A host that joins makes the open part of that bug last longer. |
| 630 | [481](bug-481-puts-starve-a-message.md) | Beside a message that waits for room, a fetch can wait 5 s again and again, or time out. |

### The check on `5aaf425`

Another tester made 28 runs of load, with 946,000 calls, and 337 faults with 64 deaths of nodes. There were also 173 clusters of churn and 40 spot checks, and the judge named each of 19 spoilt records.
Then 54 promises held, 52 were broken, of which 14 were seen to break, and 13 were narrowed. No fetch gave wrong bytes, and the load lost no saved value unless two hosts died at once.
It saw unflushed messages and bug [96](bug-096-node-dies-in-ticket-call.md), and found bugs [400](bug-400-why-calls-a-held-value-freed.md), [401](bug-401-valuelost-is-taken-back-after-an-expulsion.md), [402](bug-402-publish-confirms-a-value-lost-on-disk.md) and [403](bug-403-a-slow-keeper-as-its-own-newcomer.md).

### The check on `39e0266`

It had 17 runs of load, with 667,000 calls, and 176 faults with 39 deaths of nodes, beside 14 clusters of churn and 31 spot checks.
Then 56 promises held, 47 were broken, of which 8 were seen to break, 13 were narrowed and 3 were not checked. No fetch gave wrong bytes, and no saved value was lost unless all its keepers died at once.
It saw unflushed messages and bugs [54](bug-054-a-lost-checkpoint-was-not-counted.md), [96](bug-096-node-dies-in-ticket-call.md) and [228](bug-228-second-pickling-leaks.md), and found bug [365](bug-365-a-new-hosts-worker-is-called-gone.md), once under load. The judge raised [its old false alarm](#what-broke) for two values.

### An earlier check of the same kind

On `a967e54`, another tester made 37 runs of load on 2 to 9 hosts, about 175 of churn, and 31 spot checks. The last 16 of those runs had 607,000 calls, and 170 faults with 39 deaths of nodes.
Then 47 promises held, 69 were broken or narrowed, of which 22 were seen to break, and 3 were not checked. No fetch gave wrong bytes. It found four bugs:

| bug | what was seen | now |
| --- | --- | --- |
| [200](bug-200-late-retirement.md) | Confirmed values were wiped after a drain was undone, with no death. | fixed |
| [201](bug-201-replaced-worker-is-never-told.md) | A replaced worker kept its name, and could overwrite a checkpoint. | fixed |
| [202](bug-202-signal-in-the-wrapper-of-dumps.md) | A signal in `dumps` left a ticket for good. | fixed |
| [203](bug-203-half-arrived-message.md) | A message that had half arrived stopped every fetch on a nearly full host. | partly open |

Its churn also once found an open ticket that nobody had, with no death. About 1,000 aimed tries did not bring that back, nor did the check of `39e0266`, and it is unexplained.

## Changes to the judge

- One spot check of P17 and P24 pauses three hosts of four for 45 s, and demanded that a fetch work the moment that they resume. Since bug 108 they have been expelled by then, and P24 allows `Unavailable` until one is back. It now has 10 s for that.
- A load that raised no longer explains `HandleExpired`, whichever worker made it, and even if it raised `Expelled`. That is how the rest of bug 35 was seen.
- A host that reaches only the registry must now be expelled, and `workers()` must list the workers of a silent host or raise.
- Ctrl-C is a new fault. An interrupted call is judged like a cancelled one, except that an interrupted `send` may arrive, since P89 speaks only of asyncio. None did.
- On `39e0266`, the spot check of P95 raised in its own code, as it read `/proc` for a node that had just ended, which is what it was waiting for. It now takes that for an end. It was run once more, and held.
- Since `5aaf425` the judge checks P19 and P31, holds stranded hosts and the smaller side of a split to a time, and a churn that leaves a ticket is broken. It was also loosened twice, after false alarms, and the tester of `b3f7996` read both changes.
  - A worker that connects to a cut-off node, after an operator has expelled that node, may be expelled. That is right, though it also excuses one that connects within a second after the cut ends.
  - After two deaths at once, a value that had been carried may be lost, since it may have been saved again in any group. **That is too wide**: it also excuses a handle that is still carried, against P38, or a copy whose keepers live.
    It should look up the new copy's keepers. Neither change mattered on `b3f7996`: all ten records got the same verdicts without them.
- Since `fe3c4e0` it does: after two deaths at once, a loss is excused only if some copy of that very value had no other keeper, and a fetch through a carried handle never is. A ticket that is left by a process which had a worker again is no longer filed under bug 96.
- On `e3761ff` the judge is stricter: a death before a value's `publish` or open ticket no longer helps to excuse its loss, which is how it had missed bug 1000. The runs of sudden deaths now fail on that too. No spoilt record has tested this rule.
  The load's operator would also name dead newcomers in `--without` when a restore asks for them, but none did.
- On `185ccbe0`, after its first 14 runs, the judge of the storms came to file the addressed ticket of a killed `dumps` as a known case, as it did an open one. It also became stricter: a process that has a worker again must leave no ticket. The last check changed neither judge.
