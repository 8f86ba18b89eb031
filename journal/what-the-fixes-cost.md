# What the fixes for correctness cost

Nothing was tuned afterwards. [Each bug's page](bug-list.md) has its own cost, and this page the ones that matter most.

## Speed

`moorings bench counts --duration 30 --seed 1`: 60 nodes, 1,000 workers and 200,000 handoffs a second, on one 32-core machine, which that load fills.
The two commits ran in turn, three times each. Each cell has the three runs, in order.

| | f7ed91f | 5e386b91 |
| --- | --- | --- |
| 1 MB exchange, p99, ms | 49, 30, 27 | 178, 123, 131 |
| the same through three relays | 73, 40, 37 | 250, 173, 163 |
| plain sockets beside it, p99 | 11, 7, 6 | 55, 38, 43 |
| any handoff, p99 | 22, 13, 12 | 63, 46, 46 |
| the slowest of the load's puts of up to 1 MB, from when it was due, s | 0.5, 0.07, 0.1 | 24.2, 16.5, 19.1 |
| the slowest free, as `why` saw it, s | 0.9, 0.9, 0.8 | 3.8, 2.4, 2.7 |
| handoffs a second, thousands | 199.9, 200.0, 199.9 | 189.8, 193.7, 192.9 |
| the busiest node's cores | 0.39, 0.42, 0.43 | 0.99, 1.16, 1.08 |
| node memory for each handle, bytes | 93, 92, 92 | 97, 106, 99 |

So the median p99 is over four times what it was, and **every run fell 3 to 5% short of the rate**. The busiest owner no longer keeps up with its puts, and the busiest node takes a whole core.
Plain sockets slowed as much, which suggests that the machine is fuller. No run had an error, and all passed the memory gate. We have not found which fixes cost that.

A series on 5d80e5a, before the bugs from 1000 on were found, was much the same: 160, 163 and 149 ms against 55, 31 and 26.
Before the fix of [bug 690](bugs/690-many-whys-swamp-a-node.md), the p99 was 10 to 16 s and every run missed the gate. On 7ce6f3e, before the bugs from 400 on were found, it was 135, 122 and 110 ms against 69, 62 and 47.

A series on c9b0fa5, before the bugs from 200 on were found, had a p99 of 160, 100 and 152 ms against 108, 59 and 43. Its slowest exchanges through three relays took 3 to 13 s.

The slowest exchanges are the benchmark's own queue, and no stall: on 7ce6f3e it reported that the busiest owner had started them up to 8, 16 and 19 s late. An exchange is timed from when it was due, and the busiest owner has 16 ms for each of its puts, [which it can miss](separate-machines.md).
It then starts its exchanges late, and the rate falls short, as it did here. We also made that happen with 6 nodes and 30 workers on two cores, at `--puts` 500 and 800.
The slowest exchanges took 4.30 and 10.23 s, and the busiest owner had started them up to 4.29 and 10.21 s late. No timed handoff or fetch took over 0.14 s.

An earlier series, on a6d06c5, which lacks most of the second readers' mends, had a p99 of 112, 89 and 97 ms against 44, 70 and 35.

A small `send` or `recv` takes about 1.4 µs more, so that no signal can part the program from its result ([332](bugs/332-signal-in-the-last-step.md), [355](bugs/355-stop-iteration-became-value-error.md)).

A thread is traced from a plain pickle's first handle to the end of that load, so Python code that runs meanwhile is slower ([34](bugs/034-interrupted-calls.md)). That was not measured.
On Python 3.13 it stays traced once its process has made eight million such loads ([315](bugs/315-python-runs-out-of-tracing.md)).

## Calls that now wait or raise

| call | when | bug |
| --- | --- | --- |
| Ticket calls and `lookup` wait | A keeper is absent, and no member has room to replace it, as in a cluster of two. That lasts until it is back or known to be dead. | [1](bugs/001-dropped-keeper.md) |
| `dumps` and `pickle.dumps` raise `NotSaved` | A cluster with backups is down to one host. | [1](bugs/001-dropped-keeper.md) |
| A put waits, or raises `NotSaved` | `--copies` is 3 or more, and fewer hosts than that answer. | [243](bugs/243-three-copies-confirmed-with-two.md) |
| A call raises `Timeout` as it pickles | Its object pickles a handle for itself, and the tickets take longer than the timeout, and than a second. | [433](bugs/433-inner-pickle-ignores-the-timeout.md) |
| NumPy raises `Refused` | A list has a handle to a single record, complex long double or non-ASCII byte string. | [421](bugs/421-list-of-scalar-handles.md) |
| `bool(handle)` and `str(handle)` fetch, and can wait or raise | Its value is an array of no dimensions. | [421](bugs/421-list-of-scalar-handles.md) |
| `workers()` waits, or raises `Timeout` | Any member is silent, until it answers or is expelled. | [53](bugs/053-workers-leaves-out-a-host.md) |
| Every call about a published name waits, or raises `Unavailable` | No quorum of members answers, and their nodes are not known to have ended. Or expulsions leave no quorum of the earlier members while a group's keepers are all away, except for what is published since. | [20](bugs/020-node-starts-on-an-old-registry.md), [25](bugs/025-short-rollback.md) |
| A spent ticket gives `Unavailable` in place of `HandleExpired` | The same, on a host that joined while they were away. | [20](bugs/020-node-starts-on-an-old-registry.md) |
| So does a `lookup` of a name from before a restore | Keepers that missed the restore are away. | [22](bugs/022-restore-without-the-keepers.md) |
| `moorings restore` fails, and says to try again | Another one has written since it began. | [249](bugs/249-paused-restore-goes-on.md) |
| Every call about a published name, and a named `connect`, asks every member once or twice | Always. It takes about 2 s longer just after two hosts, or one of two, have fallen silent. | [25](bugs/025-short-rollback.md), [140](bugs/140-names-on-an-old-registry.md) |
| Finding or claiming a worker's name waits, or raises `Unavailable` | The cluster is stalled. For a name that nobody has, also while no quorum answers, as on the second of two hosts. | [140](bugs/140-names-on-an-old-registry.md) |
| Every node reads and remembers all the published names. Their records have a new format | When it joins, and then every 32 s or more. | [306](bugs/306-restore-forgets-a-lost-name.md), [242](bugs/242-restore-frees-a-republished-checkpoint.md) |
| A `lookup`, a `published`, or an `unpublish` that finds nothing, renews the lease and tells a quorum first | It finds another call's change unfinished. | [370](bugs/370-a-seen-removal-is-undone.md), [465](bugs/465-a-seen-edition-is-undone.md) |
| A `publish` tells a quorum once more, before it answers | Always. | [511](bugs/511-an-older-edition-for-a-lost-one.md) |
| A `lookup` or `published` tells a quorum once more, or raises `Unavailable` | It is its node's first to find a given `publish` unfinished. | [604](bugs/511-an-older-edition-for-a-lost-one.md) |
| A restore writes every name, and tells the members of each. Records, removals and hearings have new formats | The registry has lost something, or the names are being settled. | [516](bugs/516-a-failed-publish-comes-back.md) |
| A node asks three members for some of the editions that they remember | It joins while a change to a name is unfinished. | [831](bugs/831-restarts-forget-that-an-edition-was-published.md) |
| A restore asks the members one more question, and may skip some numbers of views, nodes and groups | The registry has lost something, or the names are being settled. | [832](bugs/832-a-lost-views-revisions-free-a-checkpoint.md) |
| A restore forgets all the records of a backup, as if the registry were empty | The backup's view is of another history. | [950](bugs/950-a-backup-of-a-lost-view-frees-a-checkpoint.md) |
| A restore is refused until it is run on a newcomer, or names each in `--without` | The members have a link with a node, or were told of a change to a name, in a view that none of them has read. | [954](bugs/954-a-restore-skips-the-views-of-a-live-host.md), [980](bugs/980-without-gives-up-a-live-newcomer.md) |
| The names stay unsettled until another restore | The registry loses a join, and a change to a name in that view, while they are unsettled. | [1062](bugs/1062-a-sweep-skips-a-newcomers-view.md) |
| A restore goes over the published names twice | It leaves members out, and the registry has lost something. | [1063](bugs/1063-an-interrupted-restore-vouches.md) |
| The published names are swept and reviewed as often as by default | `--expel-after` is over 30 s. | [1040](bugs/1040-a-long-expel-after-slows-the-sweep.md) |
| A node asks three members for all the editions and removals that they remember | It joins while the names are unsettled. | [605](bugs/242-restore-frees-a-republished-checkpoint.md) |
| A restore asks the members two more questions, and their answers about editions have a new format | It changes a name. | [510](bugs/510-a-late-edition-drops-the-name.md), [512](bugs/512-late-news-displaces-an-edition.md) |
| A restore goes over the published names again, up to three times | A record that it meant to change has changed since it was read. | [518](bugs/518-a-restore-passes-over-a-changed-name.md) |
| A restore begins again | A lease that is too low has changed since it read the names. | [600](bugs/600-a-rollback-during-a-restore.md) |
| An `unpublish` that has timed out tries again | A restore has undone its commit. | [513](bugs/513-a-failed-unpublish-strikes-later.md) |
| An `unpublish` waits, or raises `Unavailable` | Its `lookup` would, since one of a quorum has gone. | [515](bugs/515-an-outvoted-unpublish-is-undone.md) |
| A node's first review asks three members for their removals | When it joins. | [242](bugs/242-restore-frees-a-republished-checkpoint.md) |
| An `unpublish` raises `Unavailable`, though the name is gone | It was held up after its commit, and a sweep or a restore has taken its note away. | [466](bugs/466-two-unpublishes-remove-one-object.md) |
| `published`, `NotFound` and a `lookup` of an earlier edition wait, or raise `Unavailable` | A member fell silent before, or within 2 s after, another node went, and the rest are no quorum of the earlier members. | [350](bugs/350-expelling-one-of-a-quorum.md) |
| An `unpublish` reads its record once more | Always. | [338](bugs/338-unpublish-straddles-a-restore.md) |
| A named `connect` reads the registry once more, and waits if its claim has been lost | Always. | [307](bugs/307-connect-straddles-a-restore.md) |
| A restore does not put back a worker's name, and the worker is told that it was replaced | The record was forged or deleted, and a host has gone since or is left out. | [335](bugs/335-restore-without-a-successor-that-left.md) |
| A named `connect` waits for up to a second, and then claims the name again | Another worker has its record, and has not announced taking it. | [337](bugs/337-three-lost-take-overs.md) |
| A named `connect` without `replace`, or a call to a name that nobody has, raises `Unavailable` | A member has been silent since before another node went, and the rest are no quorum of the members before that. | [350](bugs/350-expelling-one-of-a-quorum.md) |
| A `connect` with `replace` waits, and raises `Unavailable` after 10 s | There are three members or more, and no quorum of them answers. | [140](bugs/140-names-on-an-old-registry.md) |
| A `connect` with `replace` that raises `Unavailable` leaves the name with nobody | Its host lost the quorum just after it had written the name. | [552](bugs/140-names-on-an-old-registry.md) |
| A `connect` with `replace` waits for a quorum without counting dead hosts, or newcomers that have never heard a silent one | There are three members or more. | [555](bugs/140-names-on-an-old-registry.md) |
| A named worker's `publish` or `unpublish` waits, or raises `Unavailable` | A silent member has not renewed its lease since another went, and no quorum of the three or more members before that answers. | [551](bugs/140-names-on-an-old-registry.md) |
| A node reads a name's record every 0.4 s, until the name is free or given back | It gave up a take-over whose swap got no answer, and a third worker has the name. | [550](bugs/445-a-late-claim.md) |
| A named `connect`, or the release of a name, takes a read and a swap more | The name was given back after a take-over, so its record has a nonce, in version 31. | [445](bugs/445-a-late-claim.md) |
| A node reads one of its workers' names, and its lease, every 0.4 s | A node has gone since that worker connected, or the worker has been replaced. | [445](bugs/445-a-late-claim.md) |
| A worker loses its name to a take-over that raised | It published while that one's write stood, and the claimant went on for 2 s more or a reader met that `publish`. Or the write outlived its node. | [445](bugs/445-a-late-claim.md) |
| A named worker's `publish` or `unpublish` waits | The registry gives its name to another, which has not announced a take-over. | [861](bugs/861-an-old-name-record.md) |
| A worker loses its name | Its record is deleted, and a node has gone since it connected. | [860](bugs/860-a-late-write-is-tidied-away.md) |
| A node reads a name every 0.4 s | Its worker has lost it to a claim that was not announced. | [862](bugs/862-a-name-goes-back-to-a-worker-that-lost-it.md) |
| A `connect` with `replace` waits, or raises `Unavailable` | There are two members and an absent keeper, and the first member is silent. | [801](bugs/801-an-absent-host-is-not-counted.md) |
| A named `connect` asks every member a third time | Always. | [240](bugs/240-restore-after-a-pause-unfences-a-worker.md) |
| Calls that give a worker's name wait | The caller's node has been paused for a second; or the registry is out and a member is unheard or has just gone, which narrows promise P78. | [137](bugs/137-sender-that-cannot-learn-of-a-take-over.md) |
| A node's start waits | For 1 to 3 s if members are silent, and until a restore if the registry is an old one. One node's stall spreads to all. | [20](bugs/020-node-starts-on-an-old-registry.md) |
| `status`, `stats()`, `ls` and `why` take two more rounds, or raise `Unavailable` | The hosts' views differ for half a second; or groups keep moving through eight tries. | [441](bugs/441-status-with-a-host-behind.md) |
| Calls about names, and a node's start, wait as for a silent host | A firewall rejects the way to it with ICMP, even if its node has ended. | [442](bugs/442-a-rejecting-firewall.md) |
| A node's start waits | It was moved to another etcd with the same prefix, or from a directory that is gone, and still has its `.members` file. | [443](bugs/443-a-respelled-registry.md) |
| `moorings drain` waits | Its host has messages for a silent receiver. | [11](bugs/011-carried-value-in-flight.md) |
| `moorings expel --dead` is refused, or fails | The host's lease still advances, which takes 2 s to see; or the registry is out. | [6](bugs/006-failed-expel-strikes-later.md), [7](bugs/007-cut-off-host-calls-others-dead.md) |
| `send` raises `Timeout` | A message of thousands of handles is not taken by its node in time. | [38](bugs/038-long-send-lost.md) |
| `recv` or `dumps` raises `StoreFull` | The message, or what an addressed ticket carries, is larger than the receiver's store. | [75](bugs/075-body-larger-than-the-store.md) |
| A message that carries values, or has a long body, takes up to 20 ms longer | Its host awaits one whose carried values need over a quarter of the store. That one waits until there is room for all of them. | [203](bugs/203-half-arrived-message.md) |
| The same, and values that were in the store wait in memory beside it, even beyond 32 MiB | Its host awaits any message that has no room for all its values. | [342](bugs/342-messages-that-share-values.md) |
| A sender keeps the carried values of a message that waits, and its drain waits. Unflushed, that message can be lost with its host | The receiver's host has 64 MiB of values for waiting messages already. | [941](bugs/941-what-is-set-aside-has-no-bound.md) |
| Puts and backups on a full host wait | A message there waits for room, and is getting nearer to it. Otherwise for up to 5 s in every 30. | [481](bugs/481-puts-starve-a-message.md) |
| `publish` waits | An owner has found its copy of one of the values damaged, and has yet to mend it or to find it lost. | [790](bugs/790-a-publish-during-an-inquiry.md) |
| A put takes up to 500 ms longer | Its worker wrote nothing of it for 250 ms. Pulls have a new word for that, in wire version 31. | [106](bugs/106-waiting-threads-take-the-gil.md) |
| A fetch that needs room on a full host waits | A message there waits for room. Until it has gone 1 s without a gain, once in 30 s and for each new such message. If it has waited for 30 s and is gaining, 5 s. | [481](bugs/481-puts-starve-a-message.md) |
| `numpy.asarray(handle)` raises `Refused` | The array has masked elements. | [41](bugs/041-mask-ignored-through-a-handle.md) |
| `seal` takes about as long as a `put`, and holds up an event loop while it moves the bytes | Always. It needs no more room or memory than before. | [61](bugs/061-registered-buffers.md) |
| `drop` does nothing, and the value stays until the handle is collected | With Dask in threads, the handle is inside an object that could not be copied. | [56](bugs/056-dask-in-threads.md) |
| `os.fork` imports NumPy first | The process has other threads or futures, and has not imported it. | [74](bugs/074-forks-beside-threads.md) |
| Loading a notebook's function or class raises | It uses a worker, a lock or a file, and the receiver's differs. | [238](bugs/238-notebook-class-that-uses-a-worker.md) |
| A write to what a lazy xarray has read raises `ValueError` | It was selected by a list, transposed, or has objects. Other reads always did. | [720](bugs/720-deep-copies-of-a-lazy-xarray.md) |
| A C call with a negative timeout other than -1 times out | Always. | [83](bugs/083-negative-timeout-in-c.md) |
| A call that gives an id which no node ever had raises `Unavailable`, and not `PeerGone` | The registry or a member has not been heard since it began. | [365](bugs/365-a-new-hosts-worker-is-called-gone.md) |
| A `send` on the main thread needs the GIL for its last step | It has had to wait. | [237](bugs/237-signal-in-the-tail-of-send.md) |
| An asyncio send by id waits for an earlier one by name, and the other way round | They are to the same worker, or the node can't tell. | [235](bugs/235-aio-sends-overtake.md) |
| `recv` raises `Unavailable` or `Timeout`, and the message stays first in line | The body's own code has raised that. | [285](bugs/285-recv-discards-a-body-that-waited.md) |
| `publish` and the making of an open ticket wait for a repair, and `publish` even for room for one | A value has a copy too few, after a death or known damage. | [1000](bugs/1000-a-publish-confirmed-one-copy.md) |
| The making of an open ticket waits until every other host has been tried, and for a silent one until it answers or is expelled | A value's backup is dead, and the hosts that were tried are full. | [1260](bugs/1260-a-silent-host-holds-up-an-open-ticket.md) |
| `drain` waits, and sends a new message, `CatchUp` | A member that answers has yet to get the view that ends the drain, or no staying member answers. | [1041](bugs/1041-a-drain-that-nobody-knew-of.md) |
| A Dask shuffle that keeps its shards in memory waits for a ticket for each batch, as on disk | The batch has handles. | [962](bugs/962-shards-in-memory-are-void.md) |
| A peer-to-peer shuffle of handles waits, where it failed | A Dask worker's node is away, or no backup can be made. | [961](bugs/961-a-passing-fault-fails-a-shuffle.md) |
| `publish` and `unpublish` raise `Unavailable`, and not `Refused` | Their worker is closed during the call. | [1400](bugs/1400-a-refused-change-was-made.md) |
| `numpy.array_equal` and `array_equiv` raise | A handle's array can't be read. They used to say False. | [1422](bugs/1422-array-equal-hides-an-error.md) |
| A handle from a queue or a manager raises at each use | Its sender could not pickle it. The item used to be lost. | [1421](bugs/1421-a-queue-loses-an-item.md), [1555](bugs/1555-a-managers-queue.md) |

## Availability

- A minority that has the registry now expels a silent majority after 30 s, where both used to wait ([108](bugs/108-most-hosts-dead.md)). That gives up promise P79 as it was worded, for P4.
- A pause of 29 s has 0.6 s to spare, where it had 1 s ([109](bugs/109-pause-of-over-30-seconds.md)).
- A host that had lost the registry for nearly 30 s before a whole job was suspended answers 2 to 3 s later on waking. The registry has a new kind of lease for that ([339](bugs/339-pause-just-after-an-outage.md)).
- A silent host is expelled up to 3 s later for each time that the registry fails before it has been silent for 2 s of sound time, and up to 1.75 s later if it hangs then ([460](bugs/460-pause-of-29-seconds-after-an-outage.md)).
- A host whose handshakes are mostly slow finds a detour later ([155](bugs/155-sixty-nodes-on-four-cores-congest.md)).
- If a node and its worker's process die just after a load has returned, the ticket may be open again until it is cancelled. That is the price of never freeing its values early ([35](bugs/035-failed-load-spends-ticket.md)).
- A handle that `__getstate__` pickles, and then throws away or encodes in a way of its own, holds its value until that pickle is first loaded. That is the price of never freeing it early ([58](bugs/058-handle-in-an-inner-pickle.md)).
- A `send` or `recv` takes 1 to 2 µs more. A `send`, `dumps` or `loads` through `*args` or native code is traced, and such a `send` takes 20 to 50 µs. A ticket that `map` loads is spent only as the next load begins, or the loop ends ([332](bugs/332-signal-in-the-last-step.md)).
- From Python 3.13, a direct call of those three is traced too while the process keeps that method, or another thread is in it. After eight million traced calls the tracing stays on, and Python ran 14 times slower ([332](bugs/332-signal-in-the-last-step.md)).
- Each wait of an asyncio call has a second timer ([224](bugs/224-aio-recv-many-interrupted.md)).
- A body that has a class, or is pickled, takes a few microseconds more, to read the signals' handlers first ([357](bugs/357-a-handler-that-leaves-no-trace.md)).
- Importing Moorings adds an audit hook, which slows each audited event, such as `id`, by about 400 ns. Each class that any unpickler looks up takes a walk of the stack, about 5 µs for 50 frames. A ticket that a plain pickle's own code loads is spent only as that pickle ends ([317](bugs/317-interrupted-after-an-inner-pickle.md)).
- A process that has made or read such a pickle searches all that it pickles later, and unpacks all the compressed data in it, at about 2.5 s for each GiB of zlib's. It raises `Timeout` if that outlasts its `timeout`, and a second. A call raises `HandleExpired` if it finds one that has expired in any object's state, even one that the object would never load. The form of such a pickle has changed, and the outer one ends with one more byte ([58](bugs/058-handle-in-an-inner-pickle.md)).
- An asyncio call whose unpacking takes over 20 ms starts a thread for it, and any search unpacks a compressed pickle twice ([853](bugs/853-the-search-stops-the-loop.md)).
- A read of a Dask queue, variable, dataset or metadata sends one more message, and the scheduler keeps its answer until then ([420](bugs/420-dask-queue-frees-its-items.md)).
- A void handle in a Dask result arrives as a `LostHandle`, where `result()` raised `TypeError`. After a passing error it raises `ConnectionError` ([430](bugs/430-dask-void-result-hangs-its-dependents.md)).
- A Dask worker that returns handles from `client.run` first waits for the scheduler's node ([323](bugs/323-dask-worker-dies-in-run.md)).
- A process pool waits for up to 10 s for a node that is away, and then gets a stand-in for the handle ([424](bugs/424-pool-hangs-when-a-load-fails.md)).
- `bool` and `str` of a pool's stand-in load it, and raise if they can't ([785](bugs/785-stand-ins-are-not-taken-for-handles.md)).
- A Dask task whose own node is away waits for an input with a handle in it, and such a client's `result()` raises `ConnectionError` ([782](bugs/782-a-result-is-copied-to-a-host-whose-node-is-away.md)).
- Dask can't spill a result whose carried handle can't be saved just then. It keeps it in memory, or fails its task if it is over the target by itself ([781](bugs/781-a-spilled-result-loses-its-handle.md)).
- A `put` or `get` of a Dask queue, and setting a variable or metadata, raise an error that may pass, where they stored or gave a `LostHandle` ([780](bugs/780-a-passing-fault-loses-a-queues-item.md)).
- Pickling a `LostHandle` outside Dask raises the reason, and so does its `bool` ([721](bugs/721-a-lost-handle-is-saved-as-data.md)).
- A `get` or `recv` of `multiprocessing` waits for up to 10 s for a node that is away, and gives a stand-in where it raised ([726](bugs/726-stand-ins-as-keys-and-in-queues.md)).
- The reader of a Dask graph, or of scattered data, asks for each value by itself ([815](bugs/815-a-lost-value-frees-the-rest-of-a-graph.md)).
- `moorings.dask.attach` raises `Refused` if that Dask cluster is attached to another Moorings cluster ([816](bugs/816-attach-to-a-second-cluster.md)).
- A Dask shuffle searches each batch of shards for handles, and waits for the scheduler to hold them ([425](bugs/425-dask-shuffle-leaves-tickets.md)). They stay until its last output is made ([855](bugs/855-a-shard-is-read-twice.md)).
- A Dask task whose exception has a handle that can't be passed on just now waits until it can ([783](bugs/783-a-handle-in-a-tasks-exception.md)). `str` of a `LostHandle` raises ([850](bugs/850-a-lost-handle-is-true.md)).
- `drop` does nothing to a handle in a script's class that a Dask scheduler in the same process has loaded ([1021](bugs/1021-a-dataframe-keeps-the-users-handles.md)).
- A read of a Dask variable, dataset or metadata raises while the reader can't take hold of its handles ([891](bugs/891-a-late-read-holds-nothing.md)).
- A rank that is interrupted at the very start of a collective waits for the others before it raises ([423](bugs/423-mpi-bcast-interrupted.md)).
- Repairs get room before puts ([2](bugs/002-starved-repairs.md)), and the guide asks for more memory ([14](bugs/014-sizing-rule.md)).
- A newcomer that slept through being dismissed and named again copies its spilled values again. For that the view has one more number for each group, in wire version 31 ([361](bugs/361-a-newcomer-sleeps-through-its-promotion.md)).
- A backup that is being drained stops pulling a value that its successor is pulling in vain too. That takes two more messages ([328](bugs/328-a-backup-that-lacks-a-value-is-not-drained.md)).
- A repair copies a value again if the newcomer has it on its disk already ([270](bugs/270-newcomers-old-spilled-copy.md)), and may restart a pull that is quiet for 2 s ([9](bugs/009-read-errors.md)). While a value can't be read, its group may have more keepers than `--copies` ([280](bugs/280-failed-disk-beside-an-absent-keeper.md)). A last copy on a bad block is called lost only after an unbroken wait of `--expel-after` ([325](bugs/325-two-brief-read-errors.md)).
- `publish` raises `ValueLost` for a value that is lost on its keepers' disks, unless its own host has the bytes. An owner's answer about a ticket has one more list, in wire version 31 ([402](bugs/402-publish-confirms-a-value-lost-on-disk.md)).
- A host whose only peers have been drained makes no open ticket or plain pickle ([447](bugs/447-a-drained-host-counts-as-a-backup.md)).
- A `dumps` whose last backup dies while it waits raises `NotSaved` ([542](bugs/542-a-waiting-dumps-is-confirmed-by-a-lone-host.md)).
- A node that answers a restore drops the answer to its request in flight, and asks the registry again ([556](bugs/556-a-restore-misses-a-late-answer.md)).
- `moorings why` asks every host, and so waits 2 to 6 s for any that is silent. It calls no value freed while all the keepers of any group are. Saving a value again takes one more message to each backup, in wire version 31, and its call has one more id, in version 18 ([400](bugs/400-why-calls-a-held-value-freed.md)).
- A `why` that follows another on its node waits up to 100 ms more. Its question has a list of ids, in wire version 32 ([690](bugs/690-many-whys-swamp-a-node.md)).
- A node joins 2 s later after its machine has booted, and the view has one more number for each host ([743](bugs/743-a-namesake.md)).
- A node on another machine joins only once no member says that the host with its address answers, which takes up to 5 s from when that fell silent. It is as long for an absent keeper, which each member dials while it is consulted. A member's answer has one more field ([864](bugs/864-a-namesake-strikes-a-host-that-answers.md)).
- While a group is out of reach or lost, `status` and `ls` read the registry three times more ([1442](bugs/1442-an-emptied-registry-hides-a-lost-name.md)).
- A node's answer to a survey has one more field, in wire version 33. While a published value has no good copy, `status` and `ls` read the registry ([1444](bugs/1444-a-damaged-checkpoint-is-not-named.md)).
- A restore on an expelled keeper takes 4 s longer, and a stalled member dials each absent keeper once a second, in wire version 33 ([1541](bugs/1541-an-outsider-restores-beside-a-member.md)).
- An interrupted `restore --without` must be given again ([740](bugs/740-a-failed-command-strikes-later.md)).
- A node gives its token when it dials, in wire version 33. One that has a lost node's id is turned away by a member until that has read of its join ([951](bugs/951-a-reused-node-id-drops-messages.md)).
- A replaced edition keeps its memory while all the keepers of its unconfirmed successor are away ([250](bugs/250-old-edition-ends-before-the-new-is-confirmed.md)).
- Spilling leaves 64 MiB of its disk free, or a sixteenth of a small one ([440](bugs/440-spilling-fills-the-registrys-disk.md)).
- On a full disk, a short record of a registry in a directory is a symbolic link ([440](bugs/440-spilling-fills-the-registrys-disk.md)).
- A silent host is expelled half a second later on average, though no later at worst ([461](bugs/461-a-cut-of-29-seconds-expels.md)).
- A supervisor of `moorings run` dials its launcher about once a second during a cut, and needs a round trip of under 2 s ([505](bugs/505-a-supervisor-is-slow-to-call-again.md)).
- Each host of a job has one more Python process, which tells of its node's end ([745](bugs/745-a-node-that-ends-with-its-supervisor.md)).
- After a stop, a node asks its peers for how long they have run, while one of its workers stays silent. A heartbeat is a time, in version 19 of what a worker and its node say ([800](bugs/800-a-nodes-pause-spares-its-worker.md)).
  After a pause of 30 s a worker's calls wait for its node, and for up to a second more if that was stopped for under 30 s of it. That takes version 20.
- An idle cluster is no longer silent: nodes probe each other once a second ([5](bugs/005-silence-in-an-idle-cluster.md)), and workers beat eight times a second ([109](bugs/109-pause-of-over-30-seconds.md)).
- Each worker maps 16 MiB more of addresses, where it notes the loads that it has kept while its ring is full, in version 19 of what a worker and its node say ([702](bugs/702-an-exit-reopens-loads.md)).
- A pull that can't dial its source asks to be dialled, which takes 3 s the first time if a firewall drops the dial. That takes one more message and kind of connection, in wire version 33 ([741](bugs/741-a-host-that-cannot-be-dialled.md)).
- Each node has itself dialled back every 4 s, and pulls no repair before the first verdict. Puts raise `NotSaved` on a host that can't dial or be dialled, and where it is the only backup. That takes one more message, in wire version 32 ([741](bugs/741-a-host-that-cannot-be-dialled.md), [747](bugs/747-a-host-that-cannot-pull.md)).
- A host can be beyond its memory by one value while a repair replaces its spare copy of that ([1090](bugs/1090-a-repair-evicts-the-last-bytes.md)).
- A host whose disk is broken may stay over its memory by one value, whose old file a repair has replaced ([940](bugs/940-withheld-files-keep-out-their-replacements.md)).
- Where every candidate loses a tenth of its large packets, a repair took 16 to 18 s, where it was 9 to 13 s ([914](bugs/914-a-trickle-keeps-a-lossy-backup.md)).
- The handles of a fetch's failed first try last until nothing refers to them ([1242](bugs/1242-a-second-try-finds-dropped-handles.md)).
- The package needs NumPy 1.26 and cloudpickle 3.1 ([1025](bugs/1025-a-numpy-boolean-index.md), [1026](bugs/1026-a-relayed-class-is-another.md)).
- Where the only other host is shut off, ticket calls and `lookup` wait for a silent or absent keeper, as in a cluster of two ([1080](bugs/1080-a-paused-backup-gave-way-to-a-shut-off-host.md)).
- A repair that crawls leads to trials, of a few MB each. That takes one more message, in wire version 33. A repair prefers a sound host in the same rack to a slow one in another ([914](bugs/914-a-trickle-keeps-a-lossy-backup.md)).
- A repair that crawls costs two more handshakes. If no full packets arrive, or a dial-back fails, the node tries every member, at most once in 5 s. That takes one more kind of request, in wire version 33 ([912](bugs/912-two-walled-hosts.md)).
- A backup that still lacks values 30 s after a repair stalled is replaced though it gets some, which copies its group once more ([914](bugs/914-a-trickle-keeps-a-lossy-backup.md)).
- A fetch whose unpickling raises a `ValueError` or the like copies the value's arrays, and unpickles it once more ([1032](bugs/1032-an-object-that-writes-as-it-is-unpickled.md)).
- `put` and `create` raise for a dtype of NumPy's DType API that can't be pickled ([1031](bugs/1031-a-dtype-with-no-code.md)).
- On a Dask worker, a fetch takes a digest of a notebook's class that a task has brought too ([1023](bugs/1023-dask-and-a-notebooks-editions.md)).
- The pickle of a notebook's class has a new form, with the order of its sets: about 5 bytes for each member that is no constant. Such a set takes up to twice as long to pickle ([1370](bugs/1370-members-that-differ-in-long-tuples.md)).
- Each node has one more process ([94](bugs/094-a-killed-nodes-memory.md)) and several more threads, and needs `/proc` ([32](bugs/032-closed-descriptors.md)).
- Each worker maps 128 MiB more of addresses, where it takes its pins. A pin names its place there, in version 18 of what a worker and its node say ([94](bugs/094-a-killed-nodes-memory.md)).
- A host's status says more of its room, in wire version 33, and takes another pass over its copies ([1042](bugs/1042-status-counts-room-that-is-taken.md)).
  With a spill disk, a look takes a node 39 to 69 ms of CPU for 100,000 copies, where it took 7 to 14, and 202 to 312 ms for 400,000, where it took 33 to 62. It serves no worker meanwhile.
  Without one, only a host with many fetched copies pays much: 28 ms for 100,000, where it took 7. A look whose warning depends on carried values takes two more rounds ([1300](bugs/1300-carried-values-raise-a-false-warning.md)).

## Formats

The wire version went from 29 to 33, and that between a worker and its node from 16 to 20. The view and the leases have new formats, the registry
has new keys, and a pickled handle has a new form. A node leaves a file `SOCKET.members` beside its socket. So every node and worker must be of the new release, on an empty registry.
