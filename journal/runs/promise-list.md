---
topic: Knowing that it works
summary: "Every promise, with its last verdict under faults."
---

# What Moorings promises

Every promise of the brief and of the documents, worded so that it can be checked against a record of calls. The brief is the statement of requirements that Moorings was built to.
Any other source is in brackets, as a page of `docs/`, whose corners were in a page called the fine print, and are now in the manual or at the ends of the decisions. Times are for the default settings.

Under each promise are its latest verdict, by a tester that wrote none of the store's code, and how it is checked. A verdict names [the runs](#the-runs) that it rests on, and those give the commit.
Of the 158 promises, 76 held, 5 held but for a limit, 12 are broken, and 65 have only tests.

| verdict | meaning |
| --- | --- |
| **Held** | Nothing was seen against it in those runs, and no [known issue](../../docs/reference/known-issues.md) contradicts it. |
| **Held but for a limit** | The documents except a case that these words do not, and the judges pass over that case. |
| **Broken** | A run or an open bug contradicts it. A *known case* rests on that bug's test, and was not run here. |
| **Tests only** | No record under faults bears on it. The project's own tests cover its subject, and `make test` runs them. |

*Audit* names the checks of [`tests/audit`](../../tests/audit), as its verdict counts them. *Scenes* are [runs of `moorings check`](checking-the-log.md).
[Some promises were withdrawn](#withdrawn-since-358d5260). [The checks before the log](earlier-promise-checks.md) have a page of their own.

## The brief, as written

- **P1.** A put is saved once the owner and one backup host acknowledge it. It survives the loss of either.
  - **Broken** in a known case, by bug [912](../bugs/912-two-walled-hosts.md): a copy behind a firewall counts, though others may not reach it. Otherwise it held in run A. Audit: *saved values survive*.
- **P2.** A fetch through a handle returns exactly the bytes that were written, or an explicit error. It never returns other, partial or freed data.
  - **Held** in run A. Damage to a host's own memory is outside what the documents promise. Audit: *exact bytes*.
- **P3.** No value is freed while a live, unexpelled worker holds a handle to it, or while a message carrying that handle is still in flight.
  - **Held but for a limit,** in run A: a message that was not flushed can be lost with its sender's host, and its values are then freed. Audit: *nothing is freed early*.
- **P4.** A worker silent for 30 seconds is expelled. If it returns, its old handles fail with an error and never revive.
  - **Held but for a limit,** in runs A and D: silence counts only while some host runs, and a cut only while the log has a leader. Other hosts may take 37 s to expel one that stays away. Audit: *the silent are expelled*, *no revival*. Scenes: `elections`.
- **P5.** Once every holder has dropped or been expelled, memory is reclaimed within 15 seconds while the network is healthy. Reclaiming may be delayed during a partition, but never done early.
  - **Held but for a limit,** in runs A and E: a ticket that nobody has any more holds until `moorings cancel` or its deadline, as when its maker's or loader's node dies in the call. Audit: *freed on time*, *memory comes back*.
- **P6.** Killing, pausing, cutting off or restarting a node may cost time, but never a right answer.
  - **Held** in run A. Audit: *exact bytes*, *lookups are fresh*.
- **P7.** A node that comes back with an old or empty disk catches up before it votes or answers.
  - **Held** in run D. No node keeps state on a disk, so each restart was an empty one. Scenes: `arbiter-restarts`, `voters-restarts`.
- **P8.** Never lose data that was confirmed as saved.
  - **Held** in run A. Audit: *saved values survive*.
- **P9.** A worker that is only paused must not be mistaken for a dead one and then read freed memory.
  - **Held** in run A. Audit: *exact bytes*, *no revival*.
- **P10.** If A hands a handle to C and then drops its own, the value stays, in whatever order the owner hears of it.
  - **Held** in run A. Audit: *nothing is freed early*.
- **P11.** A crashed worker's handles do not pin values for ever: P5 counts from its death or expulsion.
  - **Held but for a limit,** in run A: a ticket that was lost with it still holds, as in P5. Audit: *freed on time*.

## Everywhere

- **P12.** An error or an expulsion needs a cause. One that no fault explains breaks the promises. [promises, brief]
  - **Broken** in run B, by [a plan's `Refused`](#what-the-judges-objected-to) that has since been documented, and in a known case by bug [155](../bugs/155-sixty-nodes-on-four-cores-congest.md). It held in run A. Audit: *errors have causes*.
- **P13.** Every error derives from `moorings.Error`, and says what happened and what to do. [api]
  - **Held** in run A. The wording of messages was not judged. Audit: *the run ends*.
- **P14.** If a node's process dies, its workers are expelled: their calls raise `Expelled`, and they can connect again. [promises, api]
  - **Held** in run A. Audit: *the silent are expelled*, *errors have causes*.
- **P15.** Nothing is freed early because a host or the log's leader is silent. [promises]
  - **Held** in run A. Audit: *nothing is freed early*.
- **P16.** A call with a `timeout` ends by it, not counting time for which its process was stopped. A waiting call releases the GIL and answers Ctrl-C. [api]
  - **Tests only.** Tests: [`test_waits.py`](../../tests/membership/test_waits.py), [`test_signals.py`](../../tests/processes/test_signals.py).
- **P17.** With no timeout, a wait for room ends after 20 s, for the log's leader after 10 s, for a name's holder after 30 s, and for another host after 45 s plus the bytes at 5 MiB/s. Only `recv`, a `send` to a slow receiver, and calls on a node that has lost its lease wait without end. [api]
  - **Tests only.** Tests: [`test_waits.py`](../../tests/membership/test_waits.py).
- **P18.** A worker's id and a value's id are never used again. [api]
  - **Held** in run A. Audit: *ids are not reused*.
- **P19.** A worker is thread-safe. A forked child can't use its parent's workers or handles (`BadHandle`), can connect by itself, and keeps correct inherited arrays. [api, process-pools]
  - **Tests only.** Tests: [`test_forks_and_exits.py`](../../tests/processes/test_forks_and_exits.py), [`test_inherited_arrays.py`](../../tests/processes/test_inherited_arrays.py).
- **P107.** A worker stays in the cluster until it is closed or its process ends, even if nothing refers to it. [api]
  - **Tests only.** Tests: [`test_exchange.py`](../../tests/handoffs/test_exchange.py).
- **P125.** A call that is interrupted while it waits, pickles or unpickles has done nothing. Moorings installs no tracing, audit hook or signal handler. [api]
  - **Tests only.** Tests: [`test_signals.py`](../../tests/processes/test_signals.py).
- **P126.** A future's callback may wait for another future. [api]
  - **Tests only.** Tests: [`test_forks_and_exits.py`](../../tests/processes/test_forks_and_exits.py).

## Saving

- **P20.** `put`, a future of `put_async` and `seal` return only once `--copies` hosts have every byte. The value then survives any `--copies` − 1 deaths at once. [promises, api, cluster]
  - **Broken** in a known case, by bug [912](../bugs/912-two-walled-hosts.md): a copy behind a firewall counts, though others may not reach it. Otherwise it held in run A. Audit: *saved values survive*.
- **P21.** No cut, pause or expulsion loses a value or an open ticket, however long it lasts and however many hosts it hits. [promises]
  - **Held** in runs A and B (`three-copies`). Audit: *saved values survive*, *errors have causes*.
- **P22.** When a keeper falls silent, fetches move to another, and puts go round it if `--copies` hosts answer. After about 2 s its values are copied to a new keeper, so two hosts can die 10 s apart if the first's data can be copied in 5 s. [promises]
  - **Broken** in a known case, by bug [912](../bugs/912-two-walled-hosts.md): a copy behind a firewall counts, though others may not reach it. Otherwise it held in run A. Audit: *saved values survive*, *repaired on time*.
- **P23.** After `moorings drain` has returned, that host can stop and nothing is lost, and all that it had sent has arrived. While it drains, its puts raise `NotSaved`. [promises, cluster]
  - **Held** in run B (`workers`). Audit: *saved values survive*.
- **P24.** With all of a value's keepers silent, a fetch raises `Timeout` or `Unavailable`; with all expelled, `Unavailable` at once; and it works again when one is back. [promises]
  - **Held** in run B (`both-die`, `three-copies`). Audit: *errors have causes*.
- **P25.** `ValueLost` is raised only when every keeper is known to be dead, or none can read its spilled copy. [promises, api]
  - **Held** in run A. Audit: *saved values survive*.
- **P26.** `ValueLost` is final: once a host has raised it for a value, every later fetch there, whole or in part, through a handle with no bytes of its own, raises it too. [promises]
  - **Held** in run A. Audit: *lost is final*.
- **P27.** After `NotSaved` no handle exists, and the memory is reclaimed. [api]
  - **Held** in run E (`three-hosts`). Tests: [`test_exchange.py`](../../tests/handoffs/test_exchange.py).
- **P28.** A put that finds no room waits up to 20 s and raises `StoreFull`, and only if a store is really full. Nothing saved is ever evicted. [api, cluster, promises]
  - **Held** in run B (`spill-full`). Audit: *errors have causes*.
- **P29.** `put_async` has copied the value when it returns. Writes to a draft after `seal` don't reach the value. [api]
  - **Held** in run A. Only the source of `put_async` was overwritten. Audit: *exact bytes*.
- **P30.** `to=` on a put is only a hint: a worker that is unknown, gone, slow or full causes no error, and changes no promise. [api]
  - **Held** in run A. Audit: *errors have causes*.
- **P31.** Backups go to another rack where there is one that is not slow. With three racks, the loss of any one loses nothing, and does not stop the log. [cluster]
  - **Held** in run D. Scenes: `arbiter-racks`, `voters-racks`.
- **P105.** Values never change. A stray write to a fetched array faults, and one to a `writable` fetch reaches no other. [limits, security, other-arrays]
  - **Tests only.** Tests: [`test_fetches.py`](../../tests/fetches/test_fetches.py).
- **P134.** Smaller puts and backups give way to a large one while its room is coming free. [cluster]
  - **Tests only.** Tests: [`test_waiting_for_room.py`](../../tests/puts/test_waiting_for_room.py).
- **P150.** An open ticket is refused with `StoreFull`, and not confirmed with one copy, if no other host has room. [promises]
  - **Tests only.** Tests: [`unreadable.rs`](../../crates/protocol/tests/unreadable.rs).

## Fetching

- **P32.** A fetch gives the dtype, shape, order and mask that were put, read-only. `nbytes`, `shape` and `dtype` of the handle agree with it. [api]
  - **Tests only.** Tests: [`test_values.py`](../../tests/values/test_values.py).
- **P33.** `h[index]`, `fetch_slab` and `fetch_rows` equal the same index of the whole value. `fetch_async`, `fetch_many`, `np.asarray` and `np.from_dlpack` equal `fetch`, but `np.asarray` refuses masked elements. [api]
  - **Held** in run A. `np.asarray`, DLPack and `fetch_rows` are not in the load. Audit: *exact bytes*.
- **P34.** A fetched array stays correct for as long as the program keeps it: after `drop`, `close`, an expulsion or its node's death. [promises, api]
  - **Held** in run A. Audit: *exact bytes*.
- **P35.** Nothing that an expelled worker writes can reach another value. [promises]
  - **Held** in run D. Scenes: `fused`.
- **P36.** Damage on the wire is detected, and nothing wrong is delivered. [promises, security]
  - **Tests only.** Tests: [`test_security.py`](../../tests/networks/test_security.py), [`test_check.py`](../../tests/judges/test_check.py).
- **P37.** A full host can still fetch. A node uses at most 1.25 times `--memory` plus one value for that, and never more than 2.25 times. [cluster, limits]
  - **Tests only.** Tests: [`test_waiting_for_room.py`](../../tests/puts/test_waiting_for_room.py), [`test_waiting_for_room.py`](../../tests/puts/test_waiting_for_room.py).
- **P38.** A carried handle has its own bytes, needs no keeper, and works wherever it goes. A ticket with no other handle loads even after it has ended. [promises]
  - **Tests only.** Tests: [`test_carried_values.py`](../../tests/handoffs/test_carried_values.py).
- **P39.** A handle that was dropped raises `HandleDropped`. A second drop does nothing. Each handle that is received, loaded or copied is dropped by itself. [api]
  - **Tests only.** Tests: [`test_values.py`](../../tests/values/test_values.py).
- **P106.** Handles to one value are equal and hash alike. A handle may be dropped while `fetch_async` runs. An index that is not basic raises `BadIndex`, and `np.asarray` of anything but an array `Refused`. [api]
  - **Tests only.** Tests: [`test_values.py`](../../tests/values/test_values.py).
- **P138.** A handle never passes for its elements. `==` with a number, or with text for an array of text, raises `TypeError`, and so does `bool` of a single element that is not an array of no dimensions. [api]
  - **Tests only.** Tests: [`test_numpy.py`](../../tests/values/test_numpy.py).
- **P142.** A worker's fetches carry at most 1 MiB. Past 1 MiB in one body, the rest are put again, and arrive. [api]
  - **Tests only.** Tests: [`test_carried_values.py`](../../tests/handoffs/test_carried_values.py).

## Messages

- **P40.** A sender may drop its handles, close or exit as soon as `send` returns. The message still arrives, with its values alive, unless the sender's host is lost before a `flush`. [promises, api]
  - **Held** in run A. Audit: *nothing is freed early*, *messages arrive*.
- **P41.** Messages from one sender arrive once and in order, with the sender's id, the tag, and the body as pickle would give it. [api]
  - **Held** in run A. Audit: *exact bytes*, *once and in order*.
- **P42.** `flush` returns only once all that was sent has reached its receiver's host, or raises `PeerGone`. A message that was flushed is delivered whatever becomes of the sender's host. [api]
  - **Held** in run A. Audit: *messages arrive*.
- **P43.** `PeerGone` is raised only for a worker that does not exist, has left or was expelled. [api]
  - **Held** in run A. Audit: *errors have causes*.
- **P44.** `recv(sender=, tag=)` takes the oldest match and leaves the rest in order. With `sender`, it raises `PeerGone` once that worker has gone, after every message that reached this host. [api]
  - **Held** in run A. Audit: *chosen*.
- **P45.** `send` blocks only for a slow receiver, an unknown name, or while its node can't tell who has a name. Other senders' messages can't hold up a `recv` that names its sender. [api]
  - **Tests only.** Tests: [`test_messages.py`](../../tests/messages/test_messages.py).
- **P46.** A body that can't be unpickled raises `BadMessage`, and affects no other message. [api]
  - **Tests only.** Tests: [`test_messages.py`](../../tests/messages/test_messages.py).
- **P47.** Whoever holds a container, a message or a ticket with it, holds every value that can be reached from it. A lost value in there fails only its own fetch. [promises, api]
  - **Held** in run A. Audit: *saved values survive*, *nothing is freed early*.
- **P48.** When two hosts can't reach each other and a third reaches both, all goes through the third after about 1.3 s. No call fails, and no message takes over 3 s. [cluster, promises]
  - **Held** in run A. Audit: *detours are prompt*.
- **P108.** In `recv(sender=)` a name means its present holder, and a `recv` that is waiting follows a take-over. While nobody has the name, it means the last holder. [api]
  - **Tests only.** Tests: [`test_messages.py`](../../tests/messages/test_messages.py).
- **P131.** A lost message fails every flush that is under way, and one flush of each thread or task that had sent to that receiver. [api]
  - **Tests only.** Tests: [`test_messages.py`](../../tests/messages/test_messages.py).
- **P132.** A message that is larger than its receiver's store raises `StoreFull` there, its handles are dropped, and later ones arrive. [errors]
  - **Tests only.** Tests: [`test_waiting_for_room.py`](../../tests/puts/test_waiting_for_room.py).
- **P137.** While Moorings pickles an object, any other pickling of a handle on that thread raises `Refused`, and leaves nothing held. [api]
  - **Tests only.** Tests: [`test_classes.py`](../../tests/values/test_classes.py).
- **P152.** A direct message keeps every promise above. A lost datagram only delays it, by up to 0.3 s. [cluster, fine-print]
  - **Held** in run A. The delay was not timed. Audit: *messages arrive*, *once and in order*.

## Sending a put that has started

- **P153.** A message with a put's future arrives in its order, once the value is saved, with that value's handle. `flush` waits for it, and closing or exiting does not stop it. [api]
  - **Held** in run A. Audit: *exact bytes*, *messages arrive*, *once and in order*.
- **P154.** If that put fails, the message still arrives, and its handle raises the put's error. [api]
  - **Held** in runs B and D. The audit made only four fetches of such handles. Audit: *a failed put fails its handle*. Scenes: `fused`.

## Arrays that span hosts

- **P155.** An index of a `GlobalArray` equals that index of the whole field, with `fill_value` in the gaps, with or without `out`. If a keeper is dead or silent, another is asked. [api, fine-print]
  - **Held** in run A. Audit: *errors have causes*, *exact elements*.
- **P156.** A global array can be sent, put or published like any object, and P1 to P5 cover each tile. [global-arrays]
  - **Held** in run A. Audit: *saved values survive*, *nothing is freed early*, *freed on time*.
- **P157.** `plan.run` gives each rank the box that it wants, of that step's field. After `Timeout` or `Unavailable`, repeating the call carries it on. [api, global-arrays]
  - **Held** in run A. Nearly every repeated call was the making of a plan. Audit: *exact elements*.
- **P158.** If a rank has gone, its neighbours raise `PeerGone`. None hangs. [global-arrays, fine-print]
  - **Held** in run A. Audit: *errors have causes*, *calls end*.
- **P159.** `put_global` gives its root every rank's tile, and `fetch_parts`, `to_dask` and `to_xarray` the same elements as an index. Tiles that overlap or differ in dtype are refused. [api]
  - **Tests only.** Tests: [`test_global_arrays.py`](../../tests/arrays/test_global_arrays.py), [`test_teams.py`](../../tests/arrays/test_teams.py).

## Saves

- **P160.** A save has the names as they were at one moment of the call, with every value that they hold. [api, checkpoints]
  - **Held** in run A. Audit: *a save is of one moment*.
- **P161.** A save is whole or absent. The previous one stays until the new one is on disk, whatever is killed, and a load takes the newest. [checkpoints]
  - **Held** in run A. The disk was in memory, so a power cut of it was not tried. Audit: *a finished save is kept*.
- **P162.** A load that returns has published every saved name, with the bytes that were saved. Both calls are safe to repeat. [api]
  - **Held** in run A. That loaded values are freed is judged only at a run's end. Audit: *a load gives the bytes that were saved*.
- **P163.** A load refuses a damaged save, and one that fails publishes all the names or none. A full disk leaves the previous save whole. [api, checkpoints]
  - **Tests only.** Tests: [`test_saves.py`](../../tests/saves/test_saves.py), [`test_saves_under_faults.py`](../../tests/saves/test_saves_under_faults.py).
- **P164.** A save loads in a cluster of any size, and in every later release. NumPy reads its arrays without Moorings. [checkpoints, save-format]
  - **Tests only.** Tests: [`test_saves.py`](../../tests/saves/test_saves.py).
- **P165.** `moorings run --checkpoint` loads at the start, and saves after an exit with 0 or a `SIGUSR1`. [checkpoints]
  - **Tests only.** Tests: [`test_checkpoints.py`](../../tests/saves/test_checkpoints.py).

## Tickets

- **P49.** A ticket with `to` keeps its handles until each addressee has loaded it or is gone, even if its maker dies. Any other worker gets `BadHandle`. [promises, api]
  - **Held** in run A. Audit: *nothing is freed early*, *only addressees load*.
- **P50.** An open ticket, or a plain pickle, keeps its handles until its first load, even if every worker is gone. It is saved like a put. [promises, api]
  - **Held** in run A. Audit: *saved values survive*, *nothing is freed early*.
- **P51.** A reusable ticket can be loaded any number of times, and keeps its handles until its maker is gone. [promises, api]
  - **Held** in run A. Audit: *nothing is freed early*.
- **P52.** `cancel`, or the `ttl`, ends a ticket, and it then keeps nothing alive. No listing shows an open ticket once its `cancel` has returned, or 5 s after its load, if no fault holds that up. [promises, api]
  - **Held** in run A. Audit: *freed on time*.
- **P53.** Loading a ticket that has ended gives valid handles or `HandleExpired`. A ticket that has not ended never gives `HandleExpired`. [promises, api]
  - **Held** in run A. Audit: *errors have causes*.
- **P54.** A `loads` that times out, raises `Unavailable` or is interrupted has spent nothing. It can be tried again, by any worker if the ticket is open. [promises, api]
  - **Held** in run A. Audit: *errors have causes*.
- **P55.** A `dumps` that raises, or whose worker is killed while it waits, leaves no ticket. [promises, api]
  - **Held but for a limit,** in run A: a ticket can stay if the maker and its node both die in the call. Audit: *freed on time*.
- **P56.** With one keeper silent, a ticket call waits at most 5 s plus the time to copy that group. [promises]
  - **Held** in run A. Audit: *waits have causes*.
- **P57.** A malformed ticket, or one from another cluster, raises `BadHandle`. [api]
  - **Tests only.** Tests: [`test_tickets.py`](../../tests/tickets/test_tickets.py).
- **P130.** A lone host, or one whose only peers are drained, refuses to make an open ticket, with `NotSaved`. [promises]
  - **Tests only.** Tests: [`test_exchange.py`](../../tests/handoffs/test_exchange.py).
- **P141.** A handle from a plain pickle that is collected unused holds its value for 3 s more, so an interrupted `pickle.loads` can be tried again. [api]
  - **Tests only.** Tests: [`test_interruptions.py`](../../tests/processes/test_interruptions.py).
- **P143.** `--ticket-ttl` ends tickets and pickles that have no `ttl`, but not reusable ones. [api]
  - **Tests only.** Tests: [`test_tickets.py`](../../tests/tickets/test_tickets.py).

## Workers, names and expulsion

- **P58.** A worker that is paused for 29 s, or holds the GIL for minutes, loses nothing. [promises]
  - **Held** in runs A and D. Audit: *errors have causes*. Scenes: `fused`.
- **P59.** After a pause of 30 s each of its handles raises `Expelled` from the first instant, whether the value is remote, cached or carried, and through a new worker too. It can connect again. [promises]
  - **Held** in run A. Audit: *the silent are expelled*, *no revival*.
- **P60.** A host that is paused or cut off for 30 s is expelled with its workers, and one that is paused for 29 s or cut off for 27 s is not, even through elections. The others expel it within 33 s, or 37 s if the leader changes. So it is for one that reaches only the log. Its node joins again by itself. [promises, cluster]
  - **Held** in runs A and D. Audit: *the silent are expelled*. Scenes: `elections`.
- **P61.** A job that is suspended together with its nodes loses nothing, however long, and no call fails for it. Together means within 26 s in all. [promises, cluster]
  - **Broken** in a known case, by bug [1572](../bugs/1572-a-short-fetch-after-a-suspension.md). Otherwise it held in run D. Audit: *waits have causes*. Scenes: `arbiter-away`.
- **P62.** A node that is restarted on the same machine and port, with no reboot, replaces its old self at once, and starts empty. [promises, api]
  - **Broken** in a known case, by bug [155](../bugs/155-sixty-nodes-on-four-cores-congest.md), in its time. Otherwise it held in runs A and D. Audit: *errors have causes*. Scenes: `arbiter-restarts`.
- **P63.** A worker's name belongs to one live worker at a time. With `replace=True` senders switch within a second, and the old holder keeps its handles. [api]
  - **Held** in run A. Audit: *senders switch*.
- **P64.** `watch` completes only when that worker has left or been expelled: at once if its process ends, and after 30 s if it or its host falls silent. [api]
  - **Held** in run A. Audit: *news is true*, *news comes*.
- **P65.** `workers()` lists each live worker, or raises while a host is silent. [api]
  - **Held** in run A. Audit: *workers are listed*.

## Memory

- **P66.** Reclaimed means as the operating system counts it, on every host that had a copy. Only 16 MB stays for good, beside `--reserve` and the one local copy of an array that a program keeps. [promises, brief]
  - **Broken** in a known case, by bug [94](../bugs/094-a-killed-nodes-memory.md). Otherwise it held in run A. Audit: *memory comes back*.
- **P67.** Values that a silent host owns, backs up or may hold are freed within 15 s of its return or expulsion. Every other value is freed on time. A host that was away frees its own copies within 15 s of its return. [promises, brief]
  - **Held** in run A. Audit: *freed on time*.
- **P68.** `close`, a normal exit, a crash, garbage collection and the end of `with` all let go as `drop` does. [api, start]
  - **Tests only.** Tests: [`test_exchange.py`](../../tests/handoffs/test_exchange.py).
- **P69.** A worker that is paused until it is expelled keeps only its arrays and drafts, and loses the room of its unfinished calls. [limits]
  - **Broken** in a known case, by bug [94](../bugs/094-a-killed-nodes-memory.md). Tests: [`test_memory_after_faults.py`](../../tests/handoffs/test_memory_after_faults.py).
- **P70.** If a node is killed, its workers free its memory around the arrays that they keep. [limits]
  - **Broken** in a known case, by bug [94](../bugs/094-a-killed-nodes-memory.md). Tests: [`test_inherited_arrays.py`](../../tests/processes/test_inherited_arrays.py).
- **P71.** `moorings ls` shows every held value that is not carried, as long as one keeper answers, and none that is past its 15 s. `moorings why` names every holder, and `stats()` counts each value once. [promises, watching]
  - **Held** in run A. `why` was not asked. Audit: *nothing is freed early*, *freed on time*.
- **P118.** Freed pages go back at once when the host or its cgroup is short of memory, and `--reserve` never goes back. [cluster]
  - **Tests only.** Tests: [`test_memory.py`](../../tests/keeping/test_memory.py).

## Published names

- **P72.** A name holds its handles until it is published again or unpublished, whatever becomes of the publisher or of any one host. P1 to P3 and P5 cover them. [promises, api]
  - **Held** in run A. Audit: *saved values survive*, *nothing is freed early*.
- **P73.** `publish`, `unpublish`, `lookup` and each name in `published` take effect at one moment during the call. A lookup gives the latest object whose `publish` had returned, or a later one, and never a mixture. [promises, api]
  - **Held** in run A. Audit: *lookups are fresh*.
- **P74.** After `Timeout`, `Unavailable` or `Expelled` the name means the old object or the new. After any other error it is unchanged. [api]
  - **Held** in run A. Audit: *lookups are fresh*.
- **P75.** `NotFound` is raised only if nothing is published under the name, and never because a host or the leader is out. [checkpoints, cluster]
  - **Held** in run A. Audit: *lookups are fresh*.
- **P76.** A worker that has lost its own name gets `Refused` from `publish` and `unpublish`, and changes nothing from then on. [promises, api]
  - **Held** in run A. Audit: *a replaced worker can't publish*.
- **P77.** Handles that were looked up stay valid when the name is replaced or removed, and the replaced object is then freed by itself. [api, checkpoints]
  - **Held** in run A. Audit: *nothing is freed early*, *freed on time*.
- **P114.** `moorings cancel` and `moorings unpublish` free what they name. `lookup` waits for an unknown name for its `timeout`, `published` is sorted, and `unpublish` says whether there was such a name. [watching, api]
  - **Tests only.** Tests: [`test_published.py`](../../tests/names/test_published.py).
- **P120.** A published object replaces the old one only when it is safe, with all its copies. [checkpoints]
  - **Held** in run A. Audit: *saved values survive*.

## The log

- **P78.** While the log has no leader, nothing is lost and nobody is expelled. Puts, fetches, messages and tickets go on for 30 s, and then every call waits. [cluster]
  - **Held** in runs A and D. Audit: *errors have causes*. Scenes: `arbiter-away`.
- **P79.** No host that still answers is expelled while the leader hears fewer than half of the nodes. [promises]
  - **Held** in run D. Scenes: `arbiter-away`.
- **P144.** With five voters, calls about names work again within 3 s of the leader's death. One that needs that host's copies may also wait as in P56. [requirements]
  - **Held** in run D. Scenes: `leaders-killed`.
- **P145.** After the loss of most voters, `moorings recover` brings back every value that a live host keeps. It is refused if the log has a leader, if a named node answers, or if another does not. [cluster]
  - **Held** in run D. Its refusals were not tried. Scenes: `voters-lost`.
- **P146.** The log goes on after the loss of one arbiter of three, one host of three, either of two once it is known to be dead, two voters of five at once, and more if they are 3 s apart. [cluster]
  - **Held** in run D. Only five voters, and in run A three arbiters, were tried. Scenes: `leaders-killed`.
- **P147.** After a recovery that may have lost entries, calls about published names, and loads of tickets that seem to have ended, raise `Unavailable` until `recover --accept`. With no leader they raise it too, naming the missing voters. [cluster]
  - **Held** in run D, by a reading of its record: [the judge objected](#what-the-judges-objected-to), and was wrong. Scenes: `voters-lost`.
- **P148.** Only `init` founds a cluster, and it is refused where there is one. [cluster]
  - **Tests only.** Tests: [`test_founding.py`](../../tests/membership/test_founding.py).

## Running a cluster

- **P82.** `moorings expel` without `--dead` loses no saved value. `--dead` is refused for a host that answers. [cluster]
  - **Tests only.** Tests: [`test_expelling.py`](../../tests/membership/test_expelling.py).
- **P83.** A node whose secret, wire version, `--expel-after`, `--copies` or `--encrypt-values` differs from its cluster's refuses to join. [cluster, limits]
  - **Tests only.** Tests: [`test_founding.py`](../../tests/membership/test_founding.py).
- **P95.** `LocalCluster`, `moorings up` and `moorings run` stop their nodes when they end in any way, and leave nothing behind. `run` exits with its command's code. [api, cluster]
  - **Tests only.** Tests: [`test_forks_and_exits.py`](../../tests/processes/test_forks_and_exits.py), [`test_run.py`](../../tests/launching/test_run.py).
- **P102.** Hosts can join at any time, and a restart brings a drained host back. [cluster]
  - **Held** in run B (`workers`). Audit: *errors have causes*.
- **P103.** A capped link, lost packets or a starved node need no action to keep the other hosts going. The slow host keeps what it has. [cluster]
  - **Broken** in a known case, by bug [912](../bugs/912-two-walled-hosts.md). The audit's run `slow` was left out. Audit: *errors have causes*, *waits have causes*.
- **P104.** `moorings run` passes signals on, and its nodes stay up while the command deals with them. If a node's process ends, the others carry on, and are told that it is dead. [cluster]
  - **Tests only.** Tests: [`test_run.py`](../../tests/launching/test_run.py).
- **P115.** `status`, `stats()` and the metrics count the values that are short of a backup, unavailable or lost, and name absent keepers, broken pairs and slow hosts. [watching]
  - **Tests only.** Tests: [`test_page_and_metrics.py`](../../tests/watching/test_page_and_metrics.py).
- **P119.** `moorings check` exits with 0 only if every promise held. [promises]
  - **Tests only.** Tests: [`test_check.py`](../../tests/judges/test_check.py).
- **P121.** An operator's command that has failed or was interrupted is not carried out later, unless it says that its outcome is unknown. [cluster]
  - **Tests only.** Tests: [`test_expelling.py`](../../tests/membership/test_expelling.py).
- **P122.** A host that can't be dialled, or can't dial, is warned of within about 9 s. Its copies move, no put or drain relies on it, its own puts raise `NotSaved`, and it is used again once that is mended. [cluster]
  - **Broken** in a known case, by bug [912](../bugs/912-two-walled-hosts.md). Tests: [`test_shut_off_hosts.py`](../../tests/networks/test_shut_off_hosts.py).
- **P123.** A drain that fails is undone. One that has finished lasts until the node is restarted. [cluster]
  - **Tests only.** Tests: [`test_drains.py`](../../tests/leaving/test_drains.py).
- **P124.** A process that wakes to find a new node at its address exits, and harms nothing. [cluster]
  - **Tests only.** Tests: [`test_expelling.py`](../../tests/membership/test_expelling.py).
- **P133.** `status` names the hosts whose copies would not fit on the others. [cluster, watching]
  - **Tests only.** Tests: [`test_spilling.py`](../../tests/keeping/test_spilling.py).
- **P149.** Nodes can be restarted in turn, by any signal, with no wait but for a ready line with no `warning`. No value, open ticket or published name is lost. [cluster]
  - **Held** in run D. The ready line has gained a warning since then. Scenes: `arbiter-restarts`, `voters-restarts`.
- **P151.** A drain that can't reach enough hosts for 45 s fails, and names the dial. [cluster]
  - **Tests only.** Tests: [`test_drains.py`](../../tests/leaving/test_drains.py).

## Spilling

- **P84.** With `--spill-directory`, a cluster keeps more than its memory holds, and every promise covers spilled copies. Any value that fits in `--memory` can be put and fetched. Nothing is written while memory suffices. [cluster]
  - **Held** in run A. Audit: *saved values survive*, *exact bytes*.
- **P85.** A damaged spilled copy is never served: it is fetched again from another keeper. With no good copy, that value alone raises `ValueLost`. [cluster, promises]
  - **Held** in runs A and B (`spill-damage`). Audit: *saved values survive*, *exact bytes*.
- **P86.** A full or slow disk loses nothing. Puts then raise `StoreFull` after 20 s. [cluster]
  - **Held** in runs A and B (`spill-full`). A slow disk was not tried. Audit: *saved values survive*, *errors have causes*.
- **P87.** A dropped value leaves the disk as promptly as memory. The directory looks empty, its room is free when the node ends, and nothing comes back after a restart. [cluster]
  - **Held** in run A. Audit: *disks are freed*.
- **P127.** A read error is not damage: the file is kept, and a block counts as bad only if it keeps failing for `--expel-after` while the disk works. [cluster]
  - **Tests only.** Tests: [`test_spilling.py`](../../tests/keeping/test_spilling.py).
- **P135.** On a host that spills, a put does not wait for a long fetch. [cluster]
  - **Tests only.** Tests: [`test_waiting_for_room.py`](../../tests/puts/test_waiting_for_room.py).

## asyncio and other tools

- **P88.** `moorings.aio` keeps every promise above. Sends to one receiver arrive in the order in which they began to run. [asyncio]
  - **Held** in run A. Audit: *exact bytes*, *once and in order*.
- **P89.** A cancelled call loses no message and leaks nothing: a `recv` has taken nothing, a `send` has sent nothing (unless it has thousands of handles), a `loads` can be tried again, and the rest have let go of all that they had. [asyncio]
  - **Held** in run A. Audit: *freed on time*, *messages arrive*, *a cancelled send sends nothing*.
- **P90.** A handle can be an argument or a result in process pools, with any start method, and the result outlives the process that made it. [process-pools]
  - **Tests only.** Tests: [`test_pools.py`](../../tests/pools/test_pools.py).
- **P91.** With `moorings.dask`, retries, cancelling, work stealing and killed workers free nothing early and leave nothing behind. [dask]
  - **Tests only.** Tests: [`test_tasks.py`](../../tests/with_dask/test_tasks.py).
- **P92.** With `moorings.mpi`, the sender may drop or leave as soon as the call returns. If a rank fails in a collective, the others raise and don't hang. [mpi]
  - **Tests only.** Tests: [`test_mpi.py`](../../tests/languages/test_mpi.py).
- **P93.** In C and Fortran, a fetched array stays valid until `moorings_unpin`, even after a drop or the node's death, and has the shape and order that the table gives. [c-and-fortran]
  - **Tests only.** Tests: [`test_c.py`](../../tests/languages/test_c.py), [`test_fortran.py`](../../tests/languages/test_fortran.py).
- **P94.** An xarray object comes back identical, with its coordinates, attributes and encoding. [xarray]
  - **Tests only.** Tests: [`test_xarray.py`](../../tests/values/test_xarray.py).
- **P109.** Lambdas, and a notebook's functions and classes, travel with their definitions and the handles in them. Running a cell again stops the clusters that it started before. [notebooks]
  - **Tests only.** Tests: [`test_cells.py`](../../tests/notebooks/test_cells.py).
- **P110.** C and Fortran store the elements that they are given, even of a section with gaps, and share messages, tickets and names with Python. [c-and-fortran]
  - **Broken** in known cases, by bugs [30](../bugs/030-fortran-argument-forms.md), [429](../bugs/429-fortran-forms.md) and [1424](../bugs/1424-an-empty-fortran-expression.md). Tests: [`test_fortran.py`](../../tests/languages/test_fortran.py).
- **P111.** With `moorings.dask`, a task's arguments live until Dask forgets the task, and its result until Dask releases it. A handle that could not be passed on never gives another value's bytes. [dask]
  - **Tests only.** Tests: [`test_tasks.py`](../../tests/with_dask/test_tasks.py).
- **P112.** With `moorings.mpi`, a message keeps its values until it is received or its receiver is gone. A send to a rank that has gone raises `PeerGone`. [mpi]
  - **Tests only.** Tests: [`test_mpi.py`](../../tests/languages/test_mpi.py).
- **P113.** What is selected from the lazy object of `moorings.xarray.store` equals that selection of the original. Its handles are dropped when it is garbage. [xarray]
  - **Tests only.** Tests: [`test_xarray.py`](../../tests/values/test_xarray.py).
- **P166.** An array of PyTorch, JAX or another library comes back with its elements, and as the type that the guide gives. [other-arrays]
  - **Tests only.** Tests: [`test_libraries.py`](../../tests/values/test_libraries.py).
- **P139.** A process has one copy of a travelling class, which the latest load fills in. A load never changes a class that this process defined. [notebooks]
  - **Tests only.** Tests: [`test_classes.py`](../../tests/values/test_classes.py).
- **P140.** A function or class from another minor version of Python raises `Refused`, naming both. [notebooks]
  - **Tests only.** Tests: [`test_two_pythons.py`](../../tests/languages/test_two_pythons.py).

## Security

- **P96.** Nobody without the secret can run code in a cluster, change its data or join it. A node refuses to listen beyond loopback without one. [security, errors]
  - **Tests only.** Tests: [`test_security.py`](../../tests/networks/test_security.py).
- **P97.** Between hosts nothing can be altered, replayed or reordered unnoticed. Nothing can be read but the elements of a plain array, and not those with `--encrypt-values`. [security]
  - **Tests only.** Tests: [`test_security.py`](../../tests/networks/test_security.py).
- **P99.** A node serves only its own user, and a worker refuses another user's node. Values and spilled copies have no name in any filesystem. [security]
  - **Tests only.** Tests: [`test_security.py`](../../tests/networks/test_security.py).
- **P100.** The page never serves a value's bytes and can change nothing. Beyond loopback it needs its token. [security]
  - **Tests only.** Tests: [`test_page_and_metrics.py`](../../tests/watching/test_page_and_metrics.py).
- **P101.** Garbage on a port, a socket or a worker's shared memory closes only that connection, or expels only that worker. Strangers' connections don't keep members out. [security]
  - **Tests only.** Tests: [`test_security.py`](../../tests/networks/test_security.py).

## Withdrawn since `358d5260`

None of the brief's promises was withdrawn. These were our own. [The changelog](../../CHANGELOG.md) has the upgrade steps.

| | what was promised | why it went | in its place |
| --- | --- | --- | --- |
| P80, P81, P129 | The nodes stall on an emptied or old registry, and `moorings restore` ends that. | There is no registry, and no control state on a disk to come back old. | P145, P147, P148 |
| P98, P117, P128 | The registry's records are sealed, clusters can share an etcd, and its certificates can be renewed. | There is no etcd, and no record outside the nodes. | P97 |
| P78, in part | Calls that name a worker go on while the registry is out. | With no leader, a node can't rule out a take-over. | They wait after a second. |
| P60, in part | A cut of 29 s is survived. | A cut of 30 s must always expel, and a cut can be timed only to within 3 s. | One of 27 s is. |
| P62, in part | Any new node at a member's address replaces it. | A reused address proves no death, and a live keeper was struck that way. | The same machine, with no reboot. |
| P63 and P121, in part | A take-over or a command that has timed out does nothing later. | An entry that has been sent can always commit late. | It says that its outcome is unknown. |
| P125, in part | Any call in which a signal's handler raises is undone. | That took tracing of frames, never became right, and slowed every message. | A call takes effect last. |
| P54, in part | An interrupted `pickle.loads` has spent nothing. | That took an audit hook, and tickets that could be reopened. | P141 |
| P52, in part | No listing shows a ticket once its load has returned. | A load now ends with a cancel, and does not wait for it. | 5 s later. |
| P47, in part | A container holds the handles of a pickle that is made or cached inside it. | That took a search of bytes, even compressed ones. | P137 |
| P109, in part | Each version of a class stays apart. | Digests of classes split one class in two, in case after case. | P139 |
| P38 in part, and P136 | Every small fetched value is carried. A ticket, container or name saves it again, and `why` follows it. | Nodes stored those bytes, so two full hosts could wait for each other for good. | P38, P142 |
| P116 | The guide's recipe for writing a checkpoint survives a crash. | The store has saves of its own, and the recipe is gone. | P160 to P165 |
| P123, in part | A drain lasts even through an expulsion. | One that an expulsion cut short then lasted for good, with its work undone. | One that fails is undone. |

## The runs

Every node was a process of its own, on one machine.

| run | commit | what | result |
| --- | --- | --- | --- |
| A | `a28575bb` | `make audit AUDIT=full` on 32 cores: 1,024 workers and about 3 million handles, in two runs. The mean was 184,000 and 204,000 handoffs a second. | **Both held,** at the first try. They judged 1.6 million calls and 99 million messages, with 14,715 fused sends, 8,360 reads of global arrays, 3,784 runs of plans, 666 saves and 857 loads. |
| B | `9c0b9a6e` | Eleven of the audit's 19 ordinary runs, with the same kinds of call, on ten shared cores | `both-die`, `workers`, `arbiters`, `pairs`, `cuts`, `frozen`, `spill-damage` and `three-copies` held. **`three-hosts`, `spill-full` and `suspended` did not.** |
| C | `9c0b9a6e` | Eight of them, before the load had fused sends, global arrays, plans or saves | All held. `storm`, `deadly-storm` and `detours` ran only here. |
| D | `9c0b9a6e` | The ten scenes, `make audit AUDIT=log`. The store's authors ran these, and the tester read the verdicts. | Nine held. In `voters-lost` the judge was wrong. |
| E | `13348e65`, the last change to the store | The ten scenes and six ordinary runs, beside the Python tests. The store's authors ran these and entered the judges' verdicts. | Nine scenes held, as did `three-hosts`, `suspended`, `apart`, `both-die` and `deadly-storm`. **`voters-lost` and `spill-full` did not.** |

**No run lost a value that had a live keeper, or gave wrong bytes, a stale name or a torn save.**

Not run: `both-away`, `spill-deaths`, `slow`, `storm-of-three`, separate machines and `--poll`.

The audit's cuts drop every packet, so they stop the workers' datagrams too. The scenes' cuts are made by TCP proxies, which datagrams pass, so they show less about messages.

### What the judges objected to

| run | objection | cause |
| --- | --- | --- |
| B, `three-hosts` | Four values were still held at the end, 31 s late. | A fault of the store. The future of a container's `put_async` that had failed still held the values inside it. Raising its error puts that future in a cycle, so it lasted until Python's collector ran. |
| B, `spill-full` | Three runs of a plan raised `Refused`. | Another rank's store was full, as the message said. The documents gave `Refused` only for wrong arguments. The guide was changed, and not the store. The judge now allows it if another rank's put failed in the same step. |
| B, `suspended` | 59 calls took 5 to 8 s, with no fault just then. None failed. | Probably the machine. The stage's own sampler stood still for 6.5 s too, and in that half minute the wall clock jumped two minutes ahead of the monotonic one. The run is not clean, and was not repeated. |
| D, `voters-lost` | A load of an expired ticket raised `Unavailable`, "in doubt". | The judge knew nothing of this documented error. The load fell between `recover` and its `--accept`, and its retry gave `HandleExpired`. In that span the judge now takes the one as it would the other, so a live ticket still breaks the promise. |
| Three runs before B | Reads of global arrays had the wrong shape. | A mistake in the new load, which sized some rows by a tile that was no array. |

### What the audit excuses in the newer calls

| call | may fail or wait only if |
| --- | --- |
| A fetch of a fused handle | Its put failed with that error. If the sender did not live to hear, a put must have had cause to. |
| A read of a global array | A fetch of one of its tiles could. |
| A plan | `PeerGone`: a rank may be gone. A wait: any client has a fault, since a rank may be waiting in an earlier team. That is wide. |
| A save, a load, and reading what was loaded | A wait: any host has a fault, a repair may be running, or the log is down. That is wide too. `ValueLost`: `--copies` hosts died within 10 s. `NotFound`: no save had returned. A fifth of the saves are given under 30 ms, and may time out. |

The wide ones [have since been narrowed](../decisions/narrower-excuses.md). Plans and saves need a shared folder, so a run on separate machines has none. The two short runs in `make test` keep their older load.
