# What Moorings promises

Every promise of the brief and of the documents, worded so that it can be checked against a record of calls. The brief is the statement of requirements that Moorings was built to.
Any other source is in brackets, as a page of `docs/`. Times are for the default settings.

Under each promise is its latest verdict, by a tester that wrote none of the store's code, and the commit that it was judged on. Of the 144 promises, 102 held, 5 held but for a limit, 13 are broken, and 24 were not checked.

| verdict | meaning |
| --- | --- |
| **Held** | Nothing was seen against it in [the runs that it names](#how-it-was-checked), and no [known issue](../docs/reference/known-issues.md) contradicts it. |
| **Held but for a limit** | The documents except a case that these words do not, and the judges pass over that case. |
| **Broken** | An open bug contradicts it. A *known case* rests on that bug's test, and was not run here. |
| **Not checked** | Only the project's own tests cover it, if any do. |

[Some promises were withdrawn](#withdrawn-since-358d5260). [The checks before the log](earlier-promise-checks.md) have a page of their own.

## The brief, as written

- **P1.** A put is saved once the owner and one backup host acknowledge it. It survives the loss of either.
  - **Broken** on `29b41d7a` in a known case, by bug [912](bugs/912-two-walled-hosts.md): a copy behind a firewall counts, though others may not reach it. Otherwise it held in the audit on `8ad7be5e`.
- **P2.** A fetch through a handle returns exactly the bytes that were written, or an explicit error. It never returns other, partial or freed data.
  - **Held** in the audit on `8ad7be5e`. Damage to a host's own memory was not tried, and is outside what the documents promise.
- **P3.** No value is freed while a live, unexpelled worker holds a handle to it, or while a message carrying that handle is still in flight.
  - **Held but for a limit,** in the audit on `8ad7be5e`: a message that was not flushed can be lost with its sender's host, and its values are then freed.
- **P4.** A worker silent for 30 seconds is expelled. If it returns, its old handles fail with an error and never revive.
  - **Held but for a limit,** in the scenes on `8ad7be5e`: silence counts only while some host runs, and a cut only while the log has a leader. Other hosts may take 37 s to expel one that stays away.
- **P5.** Once every holder has dropped or been expelled, memory is reclaimed within 15 seconds while the network is healthy. Reclaiming may be delayed during a partition, but never done early.
  - **Held but for a limit,** in the audit on `8ad7be5e`: a ticket that nobody has any more holds until `moorings cancel` or its deadline, as when its maker's or loader's node dies in the call. So it is if a plain `pickle.dumps` fails.
- **P6.** Killing, pausing, cutting off or restarting a node may cost time, but never a right answer.
  - **Held** in the audit on `8ad7be5e`.
- **P7.** A node that comes back with an old or empty disk catches up before it votes or answers.
  - **Held** in the scenes on `8ad7be5e`. No node keeps state on a disk, so each restart was an empty one.
- **P8.** Never lose data that was confirmed as saved.
  - **Held** in the audit on `8ad7be5e`.
- **P9.** A worker that is only paused must not be mistaken for a dead one and then read freed memory.
  - **Held** in the audit on `8ad7be5e`.
- **P10.** If A hands a handle to C and then drops its own, the value stays, in whatever order the owner hears of it.
  - **Held** in the audit on `8ad7be5e`.
- **P11.** A crashed worker's handles do not pin values for ever: P5 counts from its death or expulsion.
  - **Held but for a limit,** in the audit on `8ad7be5e`: as for P5.

## Everywhere

- **P12.** An error or an expulsion needs a cause. One that no fault explains breaks the promises. [promises, brief]
  - **Broken** on `29b41d7a` by bug [1900](bugs/1900-puts-with-no-leader.md), which the scenes show, and in known cases by bug [155](bugs/155-sixty-nodes-on-four-cores-congest.md). No other error lacked a cause, but for [waits on an overloaded machine](#what-the-judges-objected-to).
- **P13.** Every error derives from `moorings.Error`, and says what happened and what to do. [api]
  - **Held** in the audit on `8ad7be5e`. The wording of messages was not judged.
- **P14.** If a node's process dies, its workers are expelled: their calls raise `Expelled`, and they can connect again. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P15.** Nothing is freed early because a host or the log's leader is silent. [promises]
  - **Held** in the audit on `8ad7be5e`.
- **P16.** A call with a `timeout` ends by it, not counting time for which its process was stopped. A waiting call releases the GIL and answers Ctrl-C. [api]
  - **Held** in the scenes on `8ad7be5e`. Ctrl-C had only a spot check.
- **P17.** With no timeout, a wait for room ends after 20 s, for the log's leader after 10 s, for a name's holder after 30 s, and for another host after 45 s plus the bytes at 5 MiB/s. Only `recv`, a `send` to a slow receiver, and calls on a node that has lost its lease wait without end. [api]
  - **Held** in a spot check on `29b41d7a`. Only the wait for room was timed. The scenes allow a put or fetch 50 s.
- **P18.** A worker's id and a value's id are never used again. [api]
  - **Held** in the audit on `8ad7be5e`.
- **P19.** A worker is thread-safe. A forked child can't use its parent's workers or handles (`BadHandle`), can connect by itself, and keeps correct inherited arrays. [api, process-pools]
  - **Held** in a spot check on `29b41d7a`.
- **P107.** A worker stays in the cluster until it is closed or its process ends, even if nothing refers to it. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P125.** A call that is interrupted while it waits, pickles or unpickles has done nothing. Moorings installs no tracing, audit hook or signal handler. [api]
  - **Held** in a spot check on `29b41d7a`. Only calls that were waiting were interrupted.
- **P126.** A future's callback may wait for another future. [api]
  - **Held** in a spot check on `29b41d7a`.

## Saving

- **P20.** `put`, a future of `put_async` and `seal` return only once `--copies` hosts have every byte. The value then survives any `--copies` − 1 deaths at once. [promises, api, cluster]
  - **Broken** on `29b41d7a` in a known case, by bug [912](bugs/912-two-walled-hosts.md): a copy behind a firewall counts, though others may not reach it. Otherwise it held in the audit on `8ad7be5e`.
- **P21.** No cut, pause or expulsion loses a value or an open ticket, however long it lasts and however many hosts it hits. [promises]
  - **Held** in the audit on `8ad7be5e`.
- **P22.** When a keeper falls silent, fetches move to another, and puts go round it if `--copies` hosts answer. After about 2 s its values are copied to a new keeper, so two hosts can die 10 s apart if the first's data can be copied in 5 s. [promises]
  - **Broken** on `29b41d7a` in a known case, by bug [912](bugs/912-two-walled-hosts.md): a copy behind a firewall counts, though others may not reach it. Otherwise it held in the audit on `8ad7be5e`.
- **P23.** After `moorings drain` has returned, that host can stop and nothing is lost. While it drains, its puts raise `NotSaved`. [promises, cluster]
  - **Held** in the audit on `29b41d7a` and in a spot check on `29b41d7a`.
- **P24.** With all of a value's keepers silent, a fetch raises `Timeout` or `Unavailable`; with all expelled, `Unavailable` at once; and it works again when one is back. [promises]
  - **Held** in the audit on `8ad7be5e`.
- **P25.** `ValueLost` is raised only when every keeper is known to be dead, or none can read its spilled copy. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P26.** `ValueLost` is final: once a host has raised it for a value, every later fetch there, whole or in part, through a handle with no bytes of its own, raises it too. [promises]
  - **Held** in the audit on `8ad7be5e`.
- **P27.** After `NotSaved` no handle exists, and the memory is reclaimed. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P28.** A put that finds no room waits up to 20 s and raises `StoreFull`, and only if a store is really full. Nothing saved is ever evicted. [api, cluster, promises]
  - **Held** in a spot check on `29b41d7a`.
- **P29.** `put_async` has copied the value when it returns. Writes to a draft after `seal` don't reach the value. [api]
  - **Held** in the scenes on `8ad7be5e`.
- **P30.** `to=` on a put is only a hint: a worker that is unknown, gone, slow or full causes no error, and changes no promise. [api]
  - **Held** in the audit on `8ad7be5e`.
- **P31.** Backups go to another rack where there is one that is not slow. With three racks, the loss of any one loses nothing, and does not stop the log. [cluster]
  - **Held** in the scenes on `8ad7be5e`.
- **P105.** Values never change. A stray write to a fetched array faults. [limits, security]
  - **Held** in a spot check on `29b41d7a`.
- **P134.** Smaller puts and backups give way to a large one while its room is coming free. [cluster]
  - **Not checked.**
- **P150.** An open ticket is refused with `StoreFull`, and not confirmed with one copy, if no other host has room. [promises]
  - **Not checked.**

## Fetching

- **P32.** A fetch gives the dtype, shape, order and mask that were put, read-only. `nbytes`, `shape` and `dtype` of the handle agree with it. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P33.** `h[index]`, `fetch_slab` and `fetch_rows` equal the same index of the whole value. `fetch_async`, `fetch_many`, `np.asarray` and `np.from_dlpack` equal `fetch`, but `np.asarray` refuses masked elements. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P34.** A fetched array stays correct for as long as the program keeps it: after `drop`, `close`, an expulsion or its node's death. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P35.** Nothing that an expelled worker writes can reach another value. [promises]
  - **Held** in the scenes on `8ad7be5e`.
- **P36.** Damage on the wire is detected, and nothing wrong is delivered. [promises, security]
  - **Held** in the check on `29b41d7a`.
- **P37.** A full host can still fetch. A node uses at most 1.25 times `--memory` plus one value for that, and never more than 2.25 times. [cluster, limits]
  - **Not checked.**
- **P38.** A carried handle has its own bytes, needs no keeper, and works wherever it goes. A ticket with no other handle loads even after it has ended. [promises]
  - **Held** in a spot check on `29b41d7a`.
- **P39.** A handle that was dropped raises `HandleDropped`. A second drop does nothing. Each handle that is received, loaded or copied is dropped by itself. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P106.** Handles to one value are equal and hash alike. A handle may be dropped while `fetch_async` runs. An index that is not basic raises `BadIndex`, and `np.asarray` of anything but an array `Refused`. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P138.** A handle never passes for its elements. `==` with a number, or with text for an array of text, raises `TypeError`, and so does `bool` of a single element that is not an array of no dimensions. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P142.** A worker's fetches carry at most 1 MiB. Past 1 MiB in one body, the rest are put again, and arrive. [api]
  - **Held** in a spot check on `29b41d7a`.

## Messages

- **P40.** A sender may drop its handles, close or exit as soon as `send` returns. The message still arrives, with its values alive, unless the sender's host is lost before a `flush`. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P41.** Messages from one sender arrive once and in order, with the sender's id, the tag, and the body as pickle would give it. [api]
  - **Held** in the audit on `8ad7be5e`.
- **P42.** `flush` returns only once all that was sent has reached its receiver's host, or raises `PeerGone`. A message that was flushed is delivered whatever becomes of the sender's host. [api]
  - **Held** in the audit on `8ad7be5e`.
- **P43.** `PeerGone` is raised only for a worker that does not exist, has left or was expelled. [api]
  - **Held** in the audit on `8ad7be5e`.
- **P44.** `recv(sender=, tag=)` takes the oldest match and leaves the rest in order. With `sender`, it raises `PeerGone` once that worker has gone, after every message that reached this host. [api]
  - **Held** in the audit on `8ad7be5e`.
- **P45.** `send` blocks only for a slow receiver, an unknown name, or while its node can't tell who has a name. Other senders' messages can't hold up a `recv` that names its sender. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P46.** A body that can't be unpickled raises `BadMessage`, and affects no other message. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P47.** Whoever holds a container, a message or a ticket with it, holds every value that can be reached from it. A lost value in there fails only its own fetch. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P48.** When two hosts can't reach each other and a third reaches both, all goes through the third after about 1.3 s. No call fails, and no message takes over 3 s. [cluster, promises]
  - **Held** in the audit on `8ad7be5e`.
- **P108.** In `recv(sender=)` a name means its present holder, and a `recv` that is waiting follows a take-over. While nobody has the name, it means the last holder. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P131.** A lost message fails every flush that is under way, and one flush of each thread or task that had sent to that receiver. [api]
  - **Not checked.**
- **P132.** A message that is larger than its receiver's store raises `StoreFull` there, its handles are dropped, and later ones arrive. [errors]
  - **Held** in a spot check on `29b41d7a`.
- **P137.** While Moorings pickles an object, any other pickling of a handle on that thread raises `Refused`, and leaves nothing held. [api]
  - **Held** in a spot check on `29b41d7a`.

## Tickets

- **P49.** A ticket with `to` keeps its handles until each addressee has loaded it or is gone, even if its maker dies. Any other worker gets `BadHandle`. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P50.** An open ticket, or a plain pickle, keeps its handles until its first load, even if every worker is gone. It is saved like a put. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P51.** A reusable ticket can be loaded any number of times, and keeps its handles until its maker is gone. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P52.** `cancel`, or the `ttl`, ends a ticket, and it then keeps nothing alive. No listing shows an open ticket once its `cancel` has returned, or 5 s after its load, if no fault holds that up. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P53.** Loading a ticket that has ended gives valid handles or `HandleExpired`. A ticket that has not ended never gives `HandleExpired`. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P54.** A `loads` that times out, raises `Unavailable` or is interrupted has spent nothing. It can be tried again, by any worker if the ticket is open. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P55.** A `dumps` that raises, or whose worker is killed while it waits, leaves no ticket. [promises, api]
  - **Held but for a limit,** in the audit on `8ad7be5e`: a ticket can stay if the maker and its node both die in the call.
- **P56.** With one keeper silent, a ticket call waits at most 5 s plus the time to copy that group. [promises]
  - **Held** in the scenes on `29b41d7a`. Other runs had longer waits, while [the machine was overloaded](#what-the-judges-objected-to).
- **P57.** A malformed ticket, or one from another cluster, raises `BadHandle`. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P130.** A lone host, or one whose only peers are drained, refuses to make an open ticket, with `NotSaved`. [promises]
  - **Held** in a spot check on `29b41d7a`.
- **P141.** A handle from a plain pickle that is collected unused holds its value for 3 s more, so an interrupted `pickle.loads` can be tried again. [api]
  - **Held** in a spot check on `29b41d7a`.
- **P143.** `--ticket-ttl` ends tickets and pickles that have no `ttl`, but not reusable ones. [api]
  - **Held** in a spot check on `29b41d7a`.

## Workers, names and expulsion

- **P58.** A worker that is paused for 29 s, or holds the GIL for minutes, loses nothing. [promises]
  - **Held** in the check on `29b41d7a`. The GIL was held for 76 s.
- **P59.** After a pause of 30 s each of its handles raises `Expelled` from the first instant, whether the value is remote, cached or carried, and through a new worker too. It can connect again. [promises]
  - **Held** in the scenes on `8ad7be5e`. That was with its host. Workers alone were paused for 33 and 34 s.
- **P60.** A host that is paused or cut off for 30 s is expelled with its workers, and one that is paused for 29 s or cut off for 27 s is not, even through elections. The others expel it within 33 s, or 37 s if the leader changes. So it is for one that reaches only the log. Its node joins again by itself. [promises, cluster]
  - **Held** in the scenes on `8ad7be5e`. Cuts of 27 to 30 s were not tried.
- **P61.** A job that is suspended together with its nodes loses nothing, however long, and no call fails for it. Together means within 26 s in all. [promises, cluster]
  - **Broken** on `29b41d7a` in a known case, by bug [1572](bugs/1572-a-short-fetch-after-a-suspension.md). Otherwise it held in the scenes on `8ad7be5e`.
- **P62.** A node that is restarted on the same machine and port, with no reboot, replaces its old self at once, and starts empty. [promises, api]
  - **Broken** on `29b41d7a` in a known case, by bug [155](bugs/155-sixty-nodes-on-four-cores-congest.md), in its time. Otherwise it held in the scenes on `8ad7be5e`.
- **P63.** A worker's name belongs to one live worker at a time. With `replace=True` senders switch within a second, and the old holder keeps its handles. [api]
  - **Held** in the audit on `8ad7be5e`.
- **P64.** `watch` completes only when that worker has left or been expelled: at once if its process ends, and after 30 s if it or its host falls silent. [api]
  - **Held** in the audit on `8ad7be5e`.
- **P65.** `workers()` lists each live worker, or raises while a host is silent. [api]
  - **Held** in the audit on `8ad7be5e`.

## Memory

- **P66.** Reclaimed means as the operating system counts it, on every host that had a copy. Only 16 MB stays for good, beside `--reserve` and the one local copy of an array that a program keeps. [promises, brief]
  - **Broken** on `29b41d7a` in a known case, by bug [94](bugs/094-a-killed-nodes-memory.md). Otherwise it held in the audit on `8ad7be5e`.
- **P67.** Values that a silent host owns, backs up or may hold are freed within 15 s of its return or expulsion. Every other value is freed on time. A host that was away frees its own copies within 15 s of its return. [promises, brief]
  - **Held** in the audit on `8ad7be5e`.
- **P68.** `close`, a normal exit, a crash, garbage collection and the end of `with` all let go as `drop` does. [api, start]
  - **Held** in a spot check on `29b41d7a`.
- **P69.** A worker that is paused until it is expelled keeps only its arrays and drafts, and loses the room of its unfinished calls. [limits]
  - **Broken** on `29b41d7a` in a known case, by bug [94](bugs/094-a-killed-nodes-memory.md). Otherwise it was not checked.
- **P70.** If a node is killed, its workers free its memory around the arrays that they keep. [limits]
  - **Broken** on `29b41d7a` in a known case, by bug [94](bugs/094-a-killed-nodes-memory.md). Otherwise it was not checked.
- **P71.** `moorings ls` shows every held value that is not carried, as long as one keeper answers, and none that is past its 15 s. `moorings why` names every holder, and `stats()` counts each value once. [promises, watching]
  - **Held** in the scenes on `ebdde04a` and in a spot check on `29b41d7a`. Later, on the overloaded machine, some listings left out values that were still there.
- **P118.** Freed pages go back at once when the host or its cgroup is short of memory, and `--reserve` never goes back. [cluster]
  - **Not checked.**

## Published names

- **P72.** A name holds its handles until it is published again or unpublished, whatever becomes of the publisher or of any one host. P1 to P3 and P5 cover them. [promises, api]
  - **Held** in the scenes on `8ad7be5e`.
- **P73.** `publish`, `unpublish`, `lookup` and each name in `published` take effect at one moment during the call. A lookup gives the latest object whose `publish` had returned, or a later one, and never a mixture. [promises, api]
  - **Held** in the scenes on `8ad7be5e`.
- **P74.** After `Timeout`, `Unavailable` or `Expelled` the name means the old object or the new. After any other error it is unchanged. [api]
  - **Held** in the scenes on `8ad7be5e`.
- **P75.** `NotFound` is raised only if nothing is published under the name, and never because a host or the leader is out. [checkpoints, cluster]
  - **Held** in the scenes on `8ad7be5e`.
- **P76.** A worker that has lost its own name gets `Refused` from `publish` and `unpublish`, and changes nothing from then on. [promises, api]
  - **Held** in the audit on `8ad7be5e`.
- **P77.** Handles that were looked up stay valid when the name is replaced or removed, and the replaced object is then freed by itself. [api, checkpoints]
  - **Held** in the audit on `8ad7be5e`.
- **P114.** `moorings cancel` and `moorings unpublish` free what they name. `lookup` waits for an unknown name for its `timeout`, `published` is sorted, and `unpublish` says whether there was such a name. [watching, api]
  - **Held** in a spot check on `29b41d7a`.
- **P120.** A published object replaces the old one only when it is safe, with all its copies. [checkpoints]
  - **Held** in the scenes on `8ad7be5e`.

## The log

- **P78.** While the log has no leader, nothing is lost and nobody is expelled. Puts, fetches, messages and tickets go on for 30 s, and then every call waits. [cluster]
  - **Broken** on `29b41d7a` by bug [1900](bugs/1900-puts-with-no-leader.md), which the scenes show: a put can't go round three dead backups. Nothing was lost.
- **P79.** No host that still answers is expelled while the leader hears fewer than half of the nodes. [promises]
  - **Held** in the check on `29b41d7a`.
- **P144.** With five voters, calls about names work again within 3 s of the leader's death. One that needs that host's copies may also wait as in P56. [requirements]
  - **Held** in the scenes on `29b41d7a`. It took 0.91 to 1.48 s in nine deaths, and at most 2.98 s on the overloaded machine.
- **P145.** After the loss of most voters, `moorings recover` brings back every value that a live host keeps. It is refused if the log has a leader, if a named node answers, or if another does not. [cluster]
  - **Held** in the scenes on `8ad7be5e` and in a spot check on `29b41d7a`.
- **P146.** The log goes on after the loss of one arbiter of three, one host of three, either of two once it is known to be dead, two voters of five at once, and more if they are 3 s apart. [cluster]
  - **Held** in a spot check on `29b41d7a`. The audit killed one arbiter of three.
- **P147.** After a recovery that may have lost entries, calls about published names raise `Unavailable` until `recover --accept`. With no leader they raise it too, naming the missing voters. [cluster]
  - **Held** in a spot check on `29b41d7a`.
- **P148.** Only `init` founds a cluster, and it is refused where there is one. [cluster]
  - **Held** in a spot check on `29b41d7a`. Only the refusal was tried.

## Running a cluster

- **P82.** `moorings expel` without `--dead` loses no saved value. `--dead` is refused for a host that answers. [cluster]
  - **Held** in a spot check on `29b41d7a`.
- **P83.** A node whose secret, wire version, `--expel-after`, `--copies` or `--encrypt-values` differs from its cluster's refuses to join. [cluster, limits]
  - **Held** in a spot check on `29b41d7a`. Another wire version was not tried.
- **P95.** `LocalCluster`, `moorings up` and `moorings run` stop their nodes when they end in any way, and leave nothing behind. `run` exits with its command's code. [api, cluster]
  - **Held** in a spot check on `29b41d7a`. Only `moorings run` and a normal exit were tried.
- **P102.** Hosts can join at any time, and a restart brings a drained host back. [cluster]
  - **Held** in the audit on `8ad7be5e`.
- **P103.** A capped link, lost packets or a starved node need no action to keep the other hosts going. The slow host keeps what it has. [cluster]
  - **Broken** on `29b41d7a` in a known case, by bug [912](bugs/912-two-walled-hosts.md): a copy behind a firewall counts, though others may not reach it. Otherwise it held in the audit on `ebdde04a`.
- **P104.** `moorings run` passes signals on, and its nodes stay up while the command deals with them. If a node's process ends, the others carry on, and are told that it is dead. [cluster]
  - **Not checked.**
- **P115.** `status`, `stats()` and the metrics count the values that are short of a backup, unavailable or lost, and name absent keepers, broken pairs and slow hosts. [watching]
  - **Not checked.**
- **P119.** `moorings check` exits with 0 only if every promise held. [promises]
  - **Not checked.**
- **P121.** An operator's command that has failed or was interrupted is not carried out later, unless it says that its outcome is unknown. [cluster]
  - **Held** in a spot check on `29b41d7a`. Only a refused `expel --dead` was tried.
- **P122.** A host that can't be dialled, or can't dial, is warned of within about 9 s. Its copies move, no put or drain relies on it, its own puts raise `NotSaved`, and it is used again once that is mended. [cluster]
  - **Broken** on `29b41d7a` in a known case, by bug [912](bugs/912-two-walled-hosts.md). Otherwise it was not checked.
- **P123.** A drain that is refused is undone. Any other lasts, even through an expulsion, until the node is restarted. [cluster]
  - **Held** in a spot check on `29b41d7a`. An expulsion was not tried.
- **P124.** A process that wakes to find a new node at its address exits, and harms nothing. [cluster]
  - **Not checked.**
- **P133.** `status` names the hosts whose copies would not fit on the others. [cluster, watching]
  - **Not checked.**
- **P149.** Nodes can be restarted in turn, by any signal, with no wait but for a ready line with no `warning`. No value, open ticket or published name is lost. [cluster]
  - **Held** in the scenes on `29b41d7a`.
- **P151.** A drain that can't reach enough hosts for 45 s fails, and names the dial. [cluster]
  - **Not checked.**

## Spilling

- **P84.** With `--spill-directory`, a cluster keeps more than its memory holds, and every promise covers spilled copies. Any value that fits in `--memory` can be put and fetched. Nothing is written while memory suffices. [cluster]
  - **Held** in the audit on `8ad7be5e`.
- **P85.** A damaged spilled copy is never served: it is fetched again from another keeper. With no good copy, that value alone raises `ValueLost`. [cluster, promises]
  - **Held** in the audit on `8ad7be5e`.
- **P86.** A full or slow disk loses nothing. Puts then raise `StoreFull` after 20 s. [cluster]
  - **Held** in the audit on `8ad7be5e`. A slow disk was not tried.
- **P87.** A dropped value leaves the disk as promptly as memory. The directory looks empty, its room is free when the node ends, and nothing comes back after a restart. [cluster]
  - **Held** in the audit on `8ad7be5e`.
- **P127.** A read error is not damage: the file is kept, and a block counts as bad only if it keeps failing for `--expel-after` while the disk works. [cluster]
  - **Not checked.**
- **P135.** On a host that spills, a put does not wait for a long fetch. [cluster]
  - **Not checked.**

## asyncio and other tools

- **P88.** `moorings.aio` keeps every promise above. Sends to one receiver arrive in the order in which they began to run. [asyncio]
  - **Held** in the audit on `8ad7be5e`.
- **P89.** A cancelled call loses no message and leaks nothing: a `recv` has taken nothing, a `send` has sent nothing (unless it has thousands of handles), a `loads` can be tried again, and the rest have let go of all that they had. [asyncio]
  - **Held** in the audit on `8ad7be5e`.
- **P90.** A handle can be an argument or a result in process pools, with any start method, and the result outlives the process that made it. [process-pools]
  - **Held** in a spot check on `29b41d7a`.
- **P91.** With `moorings.dask`, retries, cancelling, work stealing and killed workers free nothing early and leave nothing behind. [dask]
  - **Not checked.**
- **P92.** With `moorings.mpi`, the sender may drop or leave as soon as the call returns. If a rank fails in a collective, the others raise and don't hang. [mpi]
  - **Not checked.**
- **P93.** In C and Fortran, a fetched array stays valid until `moorings_unpin`, even after a drop or the node's death, and has the shape and order that the table gives. [c-and-fortran]
  - **Not checked.**
- **P94.** An xarray object comes back identical, with its coordinates, attributes and encoding. [xarray]
  - **Held** in a spot check on `29b41d7a`. Its encoding was not compared.
- **P109.** Lambdas, and a notebook's functions and classes, travel with their definitions and the handles in them. Running a cell again stops the clusters that it started before. [notebooks]
  - **Held** in a spot check on `29b41d7a`. That was not in a notebook.
- **P110.** C and Fortran store the elements that they are given, even of a section with gaps, and share messages, tickets and names with Python. [c-and-fortran]
  - **Broken** on `29b41d7a` in a known case, by bugs [30](bugs/030-fortran-argument-forms.md) and [429](bugs/429-fortran-forms.md) and [1424](bugs/1424-an-empty-fortran-expression.md). Otherwise it was not checked.
- **P111.** With `moorings.dask`, a task's arguments live until Dask forgets the task, and its result until Dask releases it. A handle that could not be passed on never gives another value's bytes. [dask]
  - **Not checked.**
- **P112.** With `moorings.mpi`, a message keeps its values until it is received or its receiver is gone. A send to a rank that has gone raises `PeerGone`. [mpi]
  - **Not checked.**
- **P113.** What is selected from the lazy object of `moorings.xarray.store` equals that selection of the original. Its handles are dropped when it is garbage. [xarray]
  - **Held** in a spot check on `29b41d7a`.
- **P116.** A crash while the guide's `save` writes a checkpoint leaves the old file or the new. [checkpoints]
  - **Not checked.**
- **P139.** A process has one copy of a travelling class, which the latest load fills in. A load never changes a class that this process defined. [notebooks]
  - **Held** in a spot check on `29b41d7a`.
- **P140.** A function or class from another minor version of Python raises `Refused`, naming both. [notebooks]
  - **Not checked.**

## Security

- **P96.** Nobody without the secret can run code in a cluster, change its data or join it. A node refuses to listen beyond loopback without one. [security, errors]
  - **Held** in a spot check on `29b41d7a`. Only a node with another secret was tried.
- **P97.** Between hosts nothing can be altered, replayed or reordered unnoticed. Nothing can be read but the elements of a plain array, and not those with `--encrypt-values`. [security]
  - **Not checked.**
- **P99.** A node serves only its own user, and a worker refuses another user's node. Values and spilled copies have no name in any filesystem. [security]
  - **Not checked.**
- **P100.** The page never serves a value's bytes and can change nothing. Beyond loopback it needs its token. [security]
  - **Not checked.**
- **P101.** Garbage on a port, a socket or a worker's shared memory closes only that connection, or expels only that worker. Strangers' connections don't keep members out. [security]
  - **Not checked.**

## Withdrawn since `358d5260`

None of the brief's promises was withdrawn. These were our own. [The changelog](../CHANGELOG.md) has the upgrade steps.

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

## How it was checked

Every node was a process of its own, on one machine. Other work shared it, and at times overloaded it badly.

| what | command | runs |
| --- | --- | --- |
| the audit | `make audit AUDIT="first second"` | All 19 and the short one on `ebdde04a`, with 4.3 million calls: clean. Twelve on `8ad7be5e`, with 2.2 million, and six on `29b41d7a`. |
| the same, with a crowd | `AUDIT="full --share 0.15"` | Both on `0010f76a`, and `full-hosts` again on `f6fc6688`, with 174 workers. |
| [the scenes](checking-the-log.md) | `AUDIT=log` | All nine on `ebdde04a` and on `8ad7be5e`, and eight on `29b41d7a`. |
| the check | `moorings check` | The harsher mix with one arbiter and with five voters, on `ebdde04a`: clean. One run with flipped bits, full hosts, a drain, an outage of the arbiter and the workers' faults, on `29b41d7a`. |
| spot checks | not in this repository | 22 scripts of single cases, which all passed on `29b41d7a`. |
| random clusters | not in this repository | 48 of 2 to 7 hosts, with any of them paused, and restarts in turn. Names and open tickets were compared with a model, and none was lost or stale. |

**Since bug 1701 was fixed, no run has lost a value that had a live keeper. None has given wrong bytes or a stale name, or freed memory late.**

Not run: the full load, separate machines, `--poll`, and anything that came after `29b41d7a`. The audit's other runs on `8ad7be5e` were stopped or left out, to make room for newer code.

### What the judges objected to

| runs | objection | cause |
| --- | --- | --- |
| Rolling restarts, before `0010f76a` | 140 failed fetches and loads with one arbiter, and 463 with five voters | Bug 1701, since fixed. Both runs were clean on `f6fc6688`. |
| `voters-lost`, each time | Puts fail while the log has no leader. | [Bug 1900](bugs/1900-puts-with-no-leader.md) |
| `full-hosts` on `0010f76a` | 35 waits, of up to 10 s | Probably overload. The machine's load was about 100, and the median put took 0.8 s with no host's fault, but under 0.02 s during a later cut. That record has no figure for starvation. The run on `f6fc6688` was clean. |
| Eight runs on `8ad7be5e`, and seven on `29b41d7a` | Calls took 5 to 14 s, or timed out. In three runs, listings left out values, none of which was lost. | Overload, at a load of 150 to 1,700 on 32 cores. Three separate clusters were late in the same 14 s. In the scenes that we traced, nodes mostly waited for a core in a fifth to all of the seconds before each objection. **These runs are not clean, and show nothing about times.** Once the machine was quiet, we ran the check, `arbiter-restarts` and `leaders-killed` once more on `29b41d7a`, unchanged, and all three were clean. |
| Three scenes and the check on `29b41d7a` | They ended early, with no whole verdict. | The same overload. In the scenes, `status` named no leader for 5 s. In the check, a drain took 24 s, so its node was restarted while the old one still had the port. |
| `voters-lost` on `8ad7be5e` | A plain pickle's load took 72 s, and then raised rightly. | Its keepers were dead, and the log stood still for 43 s of that. The checker times `pickle.loads` and its stand-in's first use as one call, so the record can't tell whether either overran. |
