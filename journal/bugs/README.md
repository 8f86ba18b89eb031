<!-- `make journal` writes this page. -->

# Bugs

A bug that is not marked as open has been fixed, or is no fault.

- [Bug 1: one pause and one death lost a value whose backup was alive](001-dropped-keeper.md)
- [Bug 2: ordinary load kept repairs from running on hosts that had room](002-starved-repairs.md)
- [Bug 3: one host's death aborted a second, healthy node](003-step-from-a-later-view.md)
- [Bug 4: a replaced node that woke had its live successor declared dead](004-replaced-node-wakes.md)
- [Bug 5: a silent keeper that nobody was talking to went unnoticed](005-silence-in-an-idle-cluster.md)
- [Bug 6: an `expel --dead` that had failed was carried out later, on hosts that were back](006-failed-expel-strikes-later.md)
- [Bug 7: a cut-off host offered `expel --dead` for healthy hosts, and did not refuse it](007-cut-off-host-calls-others-dead.md)
- [Bug 8: at the limit on threads, one put aborted each backup that it tried](008-no-threads.md)
- [Bug 9: one second of read errors destroyed sound spilled copies](009-read-errors.md)
- [Bug 10: a cut from `moorings run` ended every node](010-cut-from-the-launcher.md)
- [Bug 11: a small value was lost on its way, though its owner and its backup lived](011-carried-value-in-flight.md)
- [Bug 12: an expulsion undid a drain](012-expulsion-undoes-a-drain.md)
- [Bug 13: a short pause of one rack left both copies in the other for good](013-one-rack-for-good.md)
- [Bug 14: a cluster that was sized by the guide could not repair](014-sizing-rule.md)
- [Bug 15: two values on a hung disk stopped the repair of another group](015-hung-disk-holds-up-repairs.md)
- [Bug 16: a repair pulled the same values for ever](016-endless-pull.md)
- [Bug 17: a batch system's warning killed the nodes of a one-machine job](017-warning-signal.md)
- [Bug 18: a failed `publish` made the last copy of a lost value unreadable](018-publish-loses-last-copy.md)
- [Bug 19: the guide's `save` let a paused process spoil its successor's file](019-the-guides-save.md)
- [Bug 20: a node that started on an old or empty registry answered and voted at once](020-node-starts-on-an-old-registry.md)
- [Bug 21: a view of another history was obeyed, and saved values were wiped](021-view-of-another-history.md)
- [Bug 22: a restore freed a checkpoint whose body was on hosts that were away](022-restore-without-the-keepers.md)
- [Bug 23: a restore gave a name back to a worker that had been replaced](023-restore-and-replaced-workers.md)
- [Bug 24: a restore never succeeded with many published handles](024-restore-of-many-handles.md)
- [Bug 25: a rollback of under a second undid a publish, and nobody noticed](025-short-rollback.md)
- [Bug 26: a restore of a sound registry brought back names that had been unpublished](026-restore-brings-names-back.md)
- [Bug 27: one old record that was put back freed a published object](027-old-record-of-a-publish.md)
- [Bug 28: past 16 MiB of names, the sweep and restore stopped](028-too-many-names.md)
- [Bug 29: the view outgrew etcd after many restarts](029-view-grows-with-restarts.md)
- [Bug 30: Fortran saved other elements than it was given](030-fortran-argument-forms.md) **Open.**
- [Bug 31: a forked child's `print` overwrote another worker's value](031-print-into-the-store.md)
- [Bug 32: a child that closed its descriptors read another value's bytes](032-closed-descriptors.md)
- [Bug 33: a fork beside a node with no descriptors left expelled the worker, and spoiled the child's array](033-fork-at-the-nodes-limit.md)
- [Bug 34: Ctrl-C loses a message, frees a ticket's values, or leaves a holder](034-interrupted-calls.md)
- [Bug 35: an open ticket is spent by a load that never returned](035-failed-load-spends-ticket.md)
- [Bug 36: fetching a small value on a full host expelled the worker](036-small-fetch-expels.md)
- [Bug 37: an interrupted `pickle.loads` expels its worker](037-interrupted-unpickle-expels.md)
- [Bug 38: `send` returns, the process exits, and the message never comes](038-long-send-lost.md)
- [Bug 39: one `recv` rewrote an imported class](039-imported-class-rewritten.md)
- [Bug 40: `Row(lon=-30, lat=60)` arrived with `lat=-30`](040-class-of-the-same-name.md)
- [Bug 41: `np.mean(handle)` included the land](041-mask-ignored-through-a-handle.md)
- [Bug 42: some fields of a masked table came back with another mask](042-mask-of-some-fields.md)
- [Bug 43: the interior of a Fortran array reached Fortran transposed, on some hosts](043-interior-transposed.md)
- [Bug 44: renaming the fields of a private copy renamed other values' fields](044-shared-dtype.md)
- [Bug 45: a checkpoint had day 2 with day 1's field](045-xarray-scalars.md)
- [Bug 46: a masked array of times was saved, but could not be fetched](046-masked-times.md)
- [Bug 47: in C, asking for `&m.tag` into `m` took any message](047-result-zeroed-first.md)
- [Bug 48: `recv_many` hands its error to another receiver](048-recv-many-misplaced-error.md)
- [Bug 49: a `connect` that had timed out took the name later](049-abandoned-connect.md)
- [Bug 50: during a cut, messages went to a name's replaced holder](050-name-during-a-cut.md)
- [Bug 51: `recv(sender=name)` gave a replaced worker's late message](051-late-message-and-names.md)
- [Bug 52: a waiting `recv(sender=name)` missed the name's next holder](052-recv-misses-next-holder.md)
- [Bug 53: `workers()` left out the live workers of a paused host](053-workers-leaves-out-a-host.md)
- [Bug 54: `status`, `ls` and the metrics did not count a lost or unavailable checkpoint](054-a-lost-checkpoint-was-not-counted.md)
- [Bug 55: closing a worker freed a queued Dask task's argument](055-dask-and-the-users-worker.md)
- [Bug 56: with Dask in threads, dropping your handle dropped Dask's](056-dask-in-threads.md) **Open.**
- [Bug 57: a Dask dataset's second reader got `HandleExpired`](057-dask-datasets.md)
- [Bug 58: a container did not hold a handle that `__getstate__` pickled](058-handle-in-an-inner-pickle.md) **Open.**
- [Bug 59: an expelled, stranded worker's handles worked for 29 s more](059-stranded-worker-keeps-its-handles.md)
- [Bug 60: a forked child's copy of a sealed draft's array had other numbers](060-a-childs-sealed-draft.md)
- [Bug 61: io_uring wrote to a draft after `seal`, so its two copies differed](061-registered-buffers.md)
- [Bug 62: `moorings check` ran another user's code](062-check-runs-another-users-code.md)
- [Bug 63: another user could make a starting node `chmod` any path](063-chmod-of-any-path.md)
- [Bug 64: polling `stats()` froze a node until it was expelled](064-polling-stats.md)
- [Bug 65: one message of 100,000 carried handles froze its receiver's node](065-many-carried-handles.md)
- [Bug 66: an all-to-all of small values froze the receiving node](066-all-to-all.md)
- [Bug 67: a thousand workers that left together got their host expelled](067-workers-leaving-together.md)
- [Bug 68: 25,000 puts that waited on a full host got it expelled](068-waiting-puts.md)
- [Bug 69: ticket calls that had waited for a paused host froze the owner](069-waiting-ticket-calls.md)
- [Bug 70: a `dumps` of 500,000 carried handles froze the node](070-saving-many-carried-handles.md)
- [Bug 71: after a short pause, a long inventory aborted each keeper in turn](071-long-inventories.md)
- [Bug 72: an unread standard error froze the node until it was expelled](072-unread-log.md)
- [Bug 73: a program that ends normally dies of SIGABRT](073-abort-at-exit.md)
- [Bug 74: a child that was forked beside other threads hung](074-forks-beside-threads.md)
- [Bug 75: a body that was larger than its receiver's store stopped all its mail, with no error](075-body-larger-than-the-store.md)
- [Bug 76: long messages to a full host deadlocked](076-long-messages-deadlock.md)
- [Bug 77: a message that needed over 2 s to cross was started again for ever](077-long-frame-on-a-slow-link.md)
- [Bug 78: a path that lost only large packets stopped messages for good](078-path-that-loses-large-packets.md)
- [Bug 79: a face of a large spilled array never arrived](079-thin-part-of-a-spilled-array.md)
- [Bug 80: on a full host, a hung disk blocked the fetch from the healthy keeper](080-hung-disk-keeps-the-room.md)
- [Bug 81: `Pool.map` hangs if `MOORINGS_NODE` names another cluster](081-pickle-in-another-cluster.md)
- [Bug 82: a callback that waits for a future hangs all the worker's futures](082-callback-waits-for-future.md)
- [Bug 83: in C, a deadline that had just passed waited for ever](083-negative-timeout-in-c.md)
- [Bug 84: `moorings run` hung if its starter ignored `SIGCHLD`](084-ignored-sigchld.md)
- [Bug 85: one failed start of a thread deafened the launcher](085-launcher-without-threads.md)
- [Bug 86: a burst of messages kept a node from the view that they waited for](086-early-messages-block-their-view.md)
- [Bug 87: senders stayed throttled on a link that had drained](087-throttled-on-a-drained-link.md)
- [Bug 88: a host behind a detour could not join again after a long pause](088-rejoining-behind-a-detour.md)
- [Bug 89: a host that forwarded for others ran out of open files](089-a-third-runs-out-of-files.md)
- [Bug 90: a long `ls` took 800 MB of a node, failed, and blamed versions or a healthy host](090-long-lists.md)
- [Bug 91: `moorings_connect` crashed under valgrind](091-valgrind.md)
- [Bug 92: a nearly empty store refused a large value for good](092-fragmented-addresses.md)
- [Bug 93: after one fork, nothing that a worker put or fetched was freed](093-a-fork-stops-freeing.md)
- [Bug 94: a killed node's whole store stayed beside a paused worker or a forked child](094-a-killed-nodes-memory.md) **Open.**
- [Bug 95: an expelled worker with over 8,191 arrays kept a fetch's room](095-many-arrays.md)
- [Bug 96: a node that dies in `dumps` or `loads` leaves a ticket for good](096-node-dies-in-ticket-call.md) **Open.**
- [Bug 97: a plain `pickle.dumps` that fails keeps its values for good](097-failed-pickle-leaks.md) **Open.**
- [Bug 98: a cancelled call with another worker's handle leaks the value](098-cancelled-hand-over-leaks.md)
- [Bug 99: a freed value's memory stayed after a fork during `put_async`, or a `close` during `fetch_async`](099-room-after-a-fork-or-a-close.md)
- [Bug 100: one bad part of an MPI `gather` leaked the later parts](100-mpi-gather-leak.md)
- [Bug 101: an interrupted `Unpickler` makes its earlier loads' tickets again](101-reused-unpickler.md)
- [Bug 102: with a long `--expel-after`, a fetch that timed out kept its room for minutes](102-late-answers.md)
- [Bug 103: a large put raised `StoreFull` while smaller puts, backups and fetches took the room](103-large-put-starved.md)
- [Bug 104: on a spilling host, a put raised `StoreFull` while one large fetch arrived](104-put-behind-a-long-fetch.md)
- [Bug 105: long bodies for a paused host filled the sender's store](105-bodies-for-a-paused-host.md)
- [Bug 106: a put fails while another thread holds the GIL, and idle threads stall the process](106-waiting-threads-take-the-gil.md)
- [Bug 107: a refused `drain` left its host unable to put](107-refused-drain.md)
- [Bug 108: when most hosts died, nobody was expelled and nothing was freed](108-most-hosts-dead.md)
- [Bug 109: handles still worked after a pause of 31.8 s](109-pause-of-over-30-seconds.md)
- [Bug 110: a worker in a time namespace connected, but could never put](110-time-namespaces.md)
- [Bug 111: the benchmark's memory gate blamed the store for a late worker](111-benchmarks-gate.md)
- [Bug 137: a sender that can't learn of a take-over still reached the old holder](137-sender-that-cannot-learn-of-a-take-over.md)
- [Bug 140: on an emptied registry a live worker's name was "gone", and was given to another](140-names-on-an-old-registry.md)
- [Bug 150: a worker whose descriptors were closed harmed whatever took their numbers](150-reused-descriptor-numbers.md)
- [Bug 155: sixty nodes that were restarted together on four cores kept each other busy](155-sixty-nodes-on-four-cores-congest.md) **Open.**
- [Bug 165: small values that were sent to a full host took its node far past `--memory`](165-enclosures-fill-a-full-node.md)
- [Bug 166: a value that was sent twice to a full host stopped its first sender's mail for good](166-enclosure-takes-a-pulls-room.md)
- [Bug 170: repairs that each had room kept choosing the same host](170-repairs-move-in-a-herd.md)
- [Bug 180: closing a worker in the middle of `dumps` leaves a ticket for good](180-closed-in-dumps.md)
- [Bug 185: an array with a handle in its dtype's metadata was saved, but soon could not be fetched](185-handles-in-dtype-metadata.md)
- [Bug 200: after a drain was undone, a late step wiped a group that had new values](200-late-retirement.md)
- [Bug 201: a replaced worker was never told, if its successor's node went first](201-replaced-worker-is-never-told.md)
- [Bug 202: a signal in the wrapper of `dumps` left a ticket for good](202-signal-in-the-wrapper-of-dumps.md)
- [Bug 203: a message that had half arrived stopped every fetch on a nearly full host](203-half-arrived-message.md)
- [Bug 220: a Dask dataset did not hold another task's result](220-dask-dataset-of-a-result.md)
- [Bug 221: an array of handles held nothing on its way through Dask](221-dask-array-of-handles.md)
- [Bug 222: a load that failed in C or Fortran spent its ticket](222-c-load-spends-ticket.md)
- [Bug 223: a flush confirmed a lost message, because another flush had been told of the loss](223-flush-hides-a-loss.md)
- [Bug 224: an interrupted asyncio `recv_many` lost the earlier messages of its batch](224-aio-recv-many-interrupted.md)
- [Bug 225: a handler that changed its arguments made `recv` discard a message](225-handler-not-recognised.md)
- [Bug 226: `send` swallowed the exception of a signal's handler](226-send-swallows-a-signal.md)
- [Bug 227: an MPI message that could not be read kept its values](227-mpi-bad-message-leaks.md)
- [Bug 228: a message that was pickled twice left a ticket for good](228-second-pickling-leaks.md)
- [Bug 229: receiving an instance of a notebook's class changed what older ones computed](229-notebook-class-refilled.md)
- [Bug 230: closing an unrelated worker freed a process pool's results](230-pool-results-die-with-another-worker.md)
- [Bug 231: an empty backward slice of a stored xarray gave the whole axis](231-xarray-backward-slices.md)
- [Bug 232: arrays that are pickled lost their byte order or their hard mask](232-pickled-arrays-change.md)
- [Bug 233: a Dask `scatter` that failed left a ticket for good](233-dask-failed-scatter.md)
- [Bug 234: a signal near the end of `recv` lost the message](234-signal-in-the-tail-of-recv.md)
- [Bug 235: an asyncio send by id overtook an earlier one by name](235-aio-sends-overtake.md)
- [Bug 236: a signal late in a plain `pickle.loads` spent its tickets](236-ctrl-c-in-plain-pickle-loads.md)
- [Bug 237: a signal near the end of `send` was raised though the message had gone](237-signal-in-the-tail-of-send.md)
- [Bug 238: a notebook's class that used a worker was taken for a later one](238-notebook-class-that-uses-a-worker.md)
- [Bug 239: a path that is not UTF-8, or `-fno-automatic`, made puts fail](239-two-needless-errors.md)
- [Bug 240: a restore gave a name back to a worker that was replaced while its host was paused](240-restore-after-a-pause-unfences-a-worker.md)
- [Bug 241: a restore brought back an unpublished name from a keeper that had been replaced](241-replaced-keeper-brings-back-a-name.md)
- [Bug 242: a restore freed a checkpoint that had been unpublished and published anew](242-restore-frees-a-republished-checkpoint.md)
- [Bug 243: with `--copies 3`, a put returned with two copies](243-three-copies-confirmed-with-two.md)
- [Bug 244: a restore gave a live worker's name to a `connect` that was waiting for it](244-restore-names-a-waiting-connect.md)
- [Bug 245: after a clock step and a restore, `recv` kept to a replaced sender](245-claim-numbers-need-the-clock.md)
- [Bug 246: a rollback of just an `unpublish` brought the name back, and nobody stalled](246-lost-moment-of-an-unpublish.md)
- [Bug 247: keepers that were away through 300 views and a restore could never return](247-annals-lost-with-the-registry.md)
- [Bug 248: a restore of a sound registry gave a name back to a worker that was replaced while it ran](248-sound-restore-unfences-a-worker.md)
- [Bug 249: a restore that was paused went on with its old plan](249-paused-restore-goes-on.md)
- [Bug 250: a sweep freed the old edition though the new one was never confirmed](250-old-edition-ends-before-the-new-is-confirmed.md)
- [Bug 251: a lookup that straddled a restore called a name unknown](251-lookup-straddles-a-restore.md)
- [Bug 252: an expelled publisher was told that its name had been taken](252-expelled-publisher-is-refused.md)
- [Bug 253: a restore left a name with a worker of the host that it left out](253-left-out-host-keeps-a-name.md)
- [Bug 260: an RDMA registration could outlive its pages](260-rdma-registrations-outlive-their-pages.md)
- [Bug 261: a fork at the limit on mappings aborted its parent](261-fork-at-the-limit-on-mappings.md)
- [Bug 270: a newcomer's old, damaged copy replaced the last good one](270-newcomers-old-spilled-copy.md)
- [Bug 271: with three copies, a value was called lost though one had been mended](271-mended-copy-given-up.md)
- [Bug 275: Dask's scheduler held no result once its node had restarted](275-dask-scheduler-never-reconnects.md)
- [Bug 280: beside an absent keeper, a failed disk still kept a group from its backup](280-failed-disk-beside-an-absent-keeper.md)
- [Bug 281: `status` counted no loss where a keeper had only a value's record](281-status-hides-a-value-without-bytes.md)
- [Bug 282: a parcel that outgrew a store by a few pages stopped its sender's mail](282-a-few-pages-too-large.md)
- [Bug 285: `recv` discarded a message whose own code had waited in vain](285-recv-discards-a-body-that-waited.md)
- [Bug 290: two silent hosts hold up calls about names that they never kept](290-two-silent-hosts-hold-up-names.md)
- [Bug 298: a fork stopped a worker from freeing its dead node's memory](298-fork-after-the-nodes-death.md)
- [Bug 300: a suspension ended a host that had lost the registry for less than 30 s](300-suspension-after-a-cut.md)
- [Bug 301: a cut that had healed held back the detours round the next](301-healed-cut-holds-back-detours.md)
- [Bug 305: a restore brought back a name that was unpublished while its keepers were away](305-unpublish-without-its-keepers.md)
- [Bug 306: after a restore, a name whose object was lost is called unknown](306-restore-forgets-a-lost-name.md)
- [Bug 307: a `connect` that straddled a restore returned without its name](307-connect-straddles-a-restore.md)
- [Bug 308: two take-overs beside a slow registry left the name with neither](308-two-take-overs-replace-each-other.md)
- [Bug 309: a restore of a sound registry without a successor's host gave the name back to the old worker](309-restore-without-a-successors-host.md)
- [Bug 310: a task's flush confirmed a lost message, because another task had flushed first](310-a-task-is-not-told-of-its-loss.md)
- [Bug 311: of two drains of one host, one could wait for ever](311-two-drains-of-one-host.md)
- [Bug 312: a restore returned before the annals were back](312-restore-returns-before-the-annals.md)
- [Bug 315: on Python 3.13, a process could load only eight million plain pickles](315-python-runs-out-of-tracing.md)
- [Bug 317: an interrupted `pickle.loads` spent the tickets of the pickles inside it](317-interrupted-after-an-inner-pickle.md) **Open.**
- [Bug 319: under `line_profiler` 4, `pickle.loads` of a handle raised `TypeError`](319-a-profiler-in-c.md)
- [Bug 321: a notebook's cached function did not travel with its definition](321-functools-caches-do-not-travel.md)
- [Bug 323: a Dask worker that dies as it answers `run` left a ticket](323-dask-worker-dies-in-run.md)
- [Bug 325: two brief read errors destroyed a sound spilled copy](325-two-brief-read-errors.md)
- [Bug 326: a host that rejoined confirmed its old, damaged copy](326-rejoined-newcomers-old-copy.md)
- [Bug 327: a group with a keeper too many dropped its only one in another rack](327-surplus-keeper-in-another-rack.md)
- [Bug 328: a backup that lacks a value can't be drained](328-a-backup-that-lacks-a-value-is-not-drained.md)
- [Bug 329: values that a full owner lacked never got their second copy](329-a-full-owner-that-lacks-a-value.md)
- [Bug 330: a message that was pickled twice lost a ticket that it carried](330-cached-inner-pickle-in-an-array.md)
- [Bug 331: `put` swallowed the exception of a signal's handler](331-put-swallows-a-signal.md)
- [Bug 332: a signal in the last step of a short call parted the program from its result](332-signal-in-the-last-step.md) **Open.**
- [Bug 335: a restore of a sound registry gave a name back to the old worker, if its successor had closed](335-restore-without-a-successor-that-left.md)
- [Bug 336: a take-over that was lost and then overtaken was never told](336-overtaken-take-over-is-never-told.md)
- [Bug 337: three take-overs that the registry loses can leave the name with none](337-three-lost-take-overs.md)
- [Bug 338: an `unpublish` that straddled a restore returned, and the name stayed](338-unpublish-straddles-a-restore.md)
- [Bug 339: a host can survive a pause of just over 30 s that follows an outage of the registry](339-pause-just-after-an-outage.md)
- [Bug 342: messages that share carried values deadlock](342-messages-that-share-values.md)
- [Bug 345: a stranding that had ended shortened the next](345-ended-stranding-shortens-the-next.md)
- [Bug 350: expelling one of a quorum lets the rest undo what it knew](350-expelling-one-of-a-quorum.md)
- [Bug 355: a `StopIteration` came out of a call as `ValueError`](355-stop-iteration-became-value-error.md)
- [Bug 357: `put` and `send` swallowed the exception of a handler that leaves no trace](357-a-handler-that-leaves-no-trace.md)
- [Bug 358: an interrupted asyncio flush forgot a loss, and the next one confirmed the message](358-interrupted-flush-forgets-a-loss.md)
- [Bug 359: a signal could give a masked array the wrong fill value](359-a-signal-changes-a-fill-value.md)
- [Bug 360: a bad block that was slow to fail was never given up](360-a-bad-block-that-fails-slowly.md)
- [Bug 361: a newcomer that slept through its promotion confirms its old, damaged copy](361-a-newcomer-sleeps-through-its-promotion.md)
- [Bug 365: a host that is cut off calls a new host's worker gone](365-a-new-hosts-worker-is-called-gone.md)
- [Bug 370: a restore undoes a removal that others have seen, and the `unpublish` can take effect twice](370-a-seen-removal-is-undone.md)
- [Bug 371: a restore removes the object of a `publish` that straddled two others](371-publish-across-two-restores.md)
- [Bug 380: an `unpublish` that had removed a name returned `False`](380-second-try-returns-false.md)
- [Bug 400: the command `why` called a held value freed](400-why-calls-a-held-value-freed.md)
- [Bug 401: a host took `ValueLost` back after an expulsion](401-valuelost-is-taken-back-after-an-expulsion.md)
- [Bug 402: a `publish` confirmed a value that was lost on its keepers' disks](402-publish-confirms-a-value-lost-on-disk.md)
- [Bug 403: an owner named a slow keeper as its group's newcomer, and crashed with the last copies](403-a-slow-keeper-as-its-own-newcomer.md)
- [Bug 420: a handle on a Dask `Queue` was freed on its way](420-dask-queue-frees-its-items.md)
- [Bug 421: NumPy read a list of handles to single elements as the handles themselves](421-list-of-scalar-handles.md)
- [Bug 422: a signal while `team.recv` waited lost the message](422-mpi-recv-interrupted.md)
- [Bug 423: a signal in `team.bcast` put a rank out of step, and the job hung](423-mpi-bcast-interrupted.md)
- [Bug 424: a node's restart hung `multiprocessing.Pool`](424-pool-hangs-when-a-load-fails.md)
- [Bug 425: Dask's peer-to-peer shuffle left tickets after a cancel or a killed worker](425-dask-shuffle-leaves-tickets.md)
- [Bug 426: a Dask dataset that was replaced on its way to a reader arrived as a `LostHandle`](426-dask-dataset-replaced-on-its-way.md)
- [Bug 427: a Dask `scatter` with an item that can't be pickled left a ticket](427-dask-scatter-that-cannot-be-pickled.md)
- [Bug 428: a child that was forked while another thread received a class hung](428-fork-beside-a-class-being-made.md)
- [Bug 429: three things that a Fortran program got wrong](429-fortran-forms.md) **Open.**
- [Bug 430: a Dask result whose handle was void hung the tasks that needed it](430-dask-void-result-hangs-its-dependents.md)
- [Bug 431: calls that were left on a closed loop held up an asyncio worker's later ones](431-aio-after-a-closed-loop.md)
- [Bug 432: two rare dtypes changed, and one element of a transposed xarray raised](432-small-numpy-and-xarray.md)
- [Bug 433: a handle in an inner pickle made a call ignore its timeout](433-inner-pickle-ignores-the-timeout.md)
- [Bug 440: spilling filled the disk of a local cluster's registry, and every call hung](440-spilling-fills-the-registrys-disk.md)
- [Bug 441: `status` and `ls` left out the values of a host that was a view behind](441-status-with-a-host-behind.md)
- [Bug 442: a firewall that rejected connections made live hosts count as ended](442-a-rejecting-firewall.md)
- [Bug 443: a node forgot its last cluster if the registry was spelled otherwise](443-a-respelled-registry.md)
- [Bug 444: `moorings run` gave up telling of a node's end](444-run-tells-of-a-death-only-once.md)
- [Bug 445: the late write of a take-over that was given up left the name useless](445-a-late-claim.md)
- [Bug 446: across hosts, `moorings run` could not list some 90,000 published names](446-too-many-names-for-moorings-run.md)
- [Bug 447: beside a drained host, a lone host confirmed an open ticket with one copy](447-a-drained-host-counts-as-a-backup.md)
- [Bug 448: a node never spilled again once its empty directory had been removed](448-the-spill-directory-is-tidied-away.md)
- [Bug 449: `status` took any spill directory for endless room](449-a-full-disk-counted-as-room.md)
- [Bug 460: a pause of 29 s that followed an outage of the registry expelled its host](460-pause-of-29-seconds-after-an-outage.md)
- [Bug 461: a cut of 29 s that dropped packets could expel its host](461-a-cut-of-29-seconds-expels.md)
- [Bug 465: a restore undid a `publish` that others had seen](465-a-seen-edition-is-undone.md)
- [Bug 466: two `unpublish`es both said that they had removed one object](466-two-unpublishes-remove-one-object.md)
- [Bug 467: the object of a failed `publish` came back after an `unpublish`](467-an-edition-confirmed-too-late.md)
- [Bug 470: a replaced worker was never told, if its successor's host came and went unseen](470-a-successors-host-comes-and-goes.md)
- [Bug 480: a ticket that was given up while its keepers were away stayed for good](480-a-withdrawal-is-forgotten.md)
- [Bug 481: a stream of puts starved a message of many carried values](481-puts-starve-a-message.md)
- [Bug 485: the replacement of a slow keeper was dismissed as soon as it was named](485-a-slow-keepers-replacement-is-dismissed.md)
- [Bug 486: a group whose first keeper had no rack was copied again without end](486-a-first-keeper-with-no-rack.md)
- [Bug 490: Dask datasets held nothing if one had been published before `attach`](490-dask-used-before-attach.md)
- [Bug 491: with Dask in threads, a queue had the caller's own handle](491-dask-queue-in-threads.md)
- [Bug 505: under `moorings run`, a host lacked the registry for seconds after a cut had healed](505-a-supervisor-is-slow-to-call-again.md)
- [Bug 510: a restore dropped a confirmed checkpoint for one that was confirmed too late](510-a-late-edition-drops-the-name.md)
- [Bug 511: a restore gave an older edition in place of a lost one](511-an-older-edition-for-a-lost-one.md)
- [Bug 512: a slow publisher made the members forget a later edition](512-late-news-displaces-an-edition.md)
- [Bug 513: a restore carried out an `unpublish` that had failed long before](513-a-failed-unpublish-strikes-later.md)
- [Bug 514: a review made the members forget an edition that was seen](514-a-review-displaces-a-seen-edition.md)
- [Bug 515: a restore undid an `unpublish` on a host whose quorum was broken](515-an-outvoted-unpublish-is-undone.md)
- [Bug 516: a second restore within seconds gave the object of a `publish` that had failed](516-a-failed-publish-comes-back.md)
- [Bug 517: a backup of a commit that a restore had undone dropped a confirmed checkpoint](517-a-backup-of-an-undone-commit.md)
- [Bug 518: a restore passed over a name that a late write had changed](518-a-restore-passes-over-a-changed-name.md)
- [Bug 519: after a restore, the sweep left a ticket in force with no record of it](519-a-sweep-closes-the-wrong-discard.md)
- [Bug 530: two full hosts that swap carried values wait for each other](530-two-full-hosts-swap-messages.md)
- [Bug 542: a `dumps` that waited for a dead backup was confirmed by a lone host](542-a-waiting-dumps-is-confirmed-by-a-lone-host.md)
- [Bug 543: a repair throws away the last good bytes of a lost value](543-a-repair-throws-away-the-last-bytes.md)
- [Bug 556: a restore left the cluster stalled, if an answer of the lost registry was still on its way](556-a-restore-misses-a-late-answer.md)
- [Bug 600: a rollback during a restore undid an `unpublish` for good](600-a-rollback-during-a-restore.md)
- [Bug 601: a restore brought back an unpublished name, from an earlier run](601-a-name-comes-back-from-an-earlier-run.md)
- [Bug 650: a lost edition of a lost view displaced a later, confirmed one](650-an-edition-of-a-lost-view.md)
- [Bug 690: many `why` commands at once swamped their node](690-many-whys-swamp-a-node.md)
- [Bug 701: a worker that was closed took its process's withdrawals with it](701-a-closed-worker-drops-withdrawals.md)
- [Bug 702: a process that ended just after a long load opened its tickets again](702-an-exit-reopens-loads.md)
- [Bug 720: deep copies of a lazy xarray changed with it](720-deep-copies-of-a-lazy-xarray.md)
- [Bug 721: a `LostHandle` was saved in place of its value](721-a-lost-handle-is-saved-as-data.md)
- [Bug 722: a passing fault where Dask loaded a handle made a lasting stand-in, and left a ticket](722-a-passing-fault-at-the-reader-lasts.md)
- [Bug 723: a child that a C program forked at exit read another value's bytes](723-a-fork-at-exit.md)
- [Bug 724: a finalizer in the middle of a load freed the trace function in use](724-a-finalizer-frees-the-tracer.md)
- [Bug 725: a Dask result that could not be held when it was made was freed at its spill](725-a-result-that-could-not-be-held.md)
- [Bug 726: a pool's stand-in was not found as a key, and a queue lost its item](726-stand-ins-as-keys-and-in-queues.md)
- [Bug 727: data that came to a Dask worker after its expulsion was freed at its spill](727-a-void-anchor-is-reused.md)
- [Bug 728: a lambda in a message made a script's function use the sender's globals](728-a-lambda-copies-a-scripts-function.md)
- [Bug 729: a pause of a value's keepers made a lasting stand-in of a Dask result](729-a-pause-of-the-keepers-spoils-a-dask-result.md)
- [Bug 740: a `moorings unpublish` that had failed later removed a newer checkpoint](740-a-failed-command-strikes-later.md)
- [Bug 741: a host that couldn't be dialled counted as a backup](741-a-host-that-cannot-be-dialled.md)
- [Bug 742: a renewed certificate for etcd was never read](742-a-renewed-certificate.md)
- [Bug 743: a new host with a member's host name had that member taken for dead](743-a-namesake.md)
- [Bug 744: `why` and `ls` said that a held value had no holder](744-why-shows-no-holder.md)
- [Bug 745: `moorings run` told nobody of a node that ended with its supervisor](745-a-node-that-ends-with-its-supervisor.md)
- [Bug 747: a host that couldn't pull was chosen for every repair](747-a-host-that-cannot-pull.md)
- [Bug 748: a node joined a backup of an earlier cluster](748-a-backup-of-an-earlier-cluster.md)
- [Bug 749: `moorings check judge` passed a record from which whole hosts were missing](749-a-record-with-hosts-missing.md)
- [Bug 750: a node that had waited beside a second cluster never joined its own](750-waiting-beside-a-second-cluster.md)
- [Bug 751: `status` saw room on a spilling host whose memory was smaller than the value](751-a-disk-that-cannot-take-the-value.md)
- [Bug 760: a host that was left out of a restore made the next one free what the first had served](760-a-left-out-host-overturns-a-restore.md)
- [Bug 780: a passing fault lost a handle in a Dask queue](780-a-passing-fault-loses-a-queues-item.md)
- [Bug 781: a Dask result that was spilled lost a handle that could not be saved](781-a-spilled-result-loses-its-handle.md)
- [Bug 782: a Dask result that was copied to a worker whose node was away became a lasting stand-in](782-a-result-is-copied-to-a-host-whose-node-is-away.md)
- [Bug 783: a passing fault made a lasting stand-in of a handle in a Dask task's exception](783-a-handle-in-a-tasks-exception.md)
- [Bug 784: a result of `mpi4py.futures` died with another worker](784-mpi4py-futures-results.md)
- [Bug 785: a stand-in was not taken for its handle](785-stand-ins-are-not-taken-for-handles.md)
- [Bug 786: a swapped array came back native from a message or a ticket](786-swapped-arrays-in-messages.md)
- [Bug 787: each `aio.Worker(worker)` kept a thread and two descriptors](787-an-asyncio-wrapper-keeps-a-thread.md)
- [Bug 788: a carried handle that Dask had pickled kept its value after `drop`](788-a-dropped-carried-handle-stays-saved.md)
- [Bug 790: a `publish` was confirmed while the owner was finding out that its value was lost](790-a-publish-during-an-inquiry.md)
- [Bug 791: `why` gave no warning that a value out of reach may have more holders](791-why-lists-no-holder.md)
- [Bug 792: `status` missed a value that every backup lacked while its owner was silent](792-status-misses-what-every-backup-lacks.md)
- [Bug 793: a read-only spill disk counted as room](793-a-read-only-disk-counted-as-room.md)
- [Bug 794: spill files could use up a node's descriptors](794-a-descriptor-for-each-spill-file.md)
- [Bug 795: a lossy backup that lacked values was never replaced](795-a-lossy-backup-is-never-replaced.md)
- [Bug 800: a worker survives a pause of over 30 s if its node is stopped for part of it](800-a-nodes-pause-spares-its-worker.md) **Open.**
- [Bug 801: three hosts, of which one was absent, needed no quorum for a take-over](801-an-absent-host-is-not-counted.md)
- [Bug 815: one lost value freed the other arguments of a Dask graph](815-a-lost-value-frees-the-rest-of-a-graph.md)
- [Bug 816: `attach` took a Dask cluster that was attached to another Moorings cluster](816-attach-to-a-second-cluster.md)
- [Bug 820: a worker with a relative socket lost its node after `chdir`](820-a-relative-socket-and-chdir.md)
- [Bug 830: a backup of an `unpublish` that a restore had undone freed the checkpoint](830-a-backup-of-an-undone-unpublish.md)
- [Bug 831: after a restart, a restore gave an older edition in place of a lost one](831-restarts-forget-that-an-edition-was-published.md)
- [Bug 832: a lost view's revisions made a restore free a confirmed checkpoint](832-a-lost-views-revisions-free-a-checkpoint.md)
- [Bug 833: a confirmed edition in a group of a lost view gave way to the one before](833-an-edition-in-a-group-of-a-lost-view.md)
- [Bug 834: an interrupted `moorings unpublish` still sent its commit](834-a-hung-up-unpublish-still-commits.md)
- [Bug 840: full hosts that all send to all wait for each other](840-full-hosts-that-all-send-to-all.md)
- [Bug 841: a node took 4.5 times `--memory`](841-set-aside-values-and-fetches-add-up.md)
- [Bug 842: a repair threw away the last good bytes before the damage had been found](842-a-former-keeper-throws-away-the-last-bytes.md)
- [Bug 850: a Dask `LostHandle` was true, and had a text, where its handle would give its element](850-a-lost-handle-is-true.md)
- [Bug 851: the end of an `aio.Worker` swallowed what a signal's handler raised](851-a-wrappers-end-swallows-a-signal.md)
- [Bug 852: `moorings.mpi.connect` could not be pickled](852-mpi-connect-cannot-be-pickled.md)
- [Bug 853: the search of compressed data stopped the event loop, and inert containers were refused](853-the-search-stops-the-loop.md)
- [Bug 854: a cancelled peer-to-peer rechunk kept its values in the Dask workers](854-a-closed-shuffle-keeps-its-handles.md)
- [Bug 855: an output of a peer-to-peer rechunk could not be computed twice](855-a-shard-is-read-twice.md)
- [Bug 856: `flags[i] = handle` stores true for a NumPy scalar that is false](856-a-handle-to-a-numpy-scalar-is-true.md)
- [Bug 860: a late write that was tidied away left the holder refused, and never told](860-a-late-write-is-tidied-away.md)
- [Bug 861: one name's old record cost a live worker its name for good](861-an-old-name-record.md)
- [Bug 862: a worker that was told it was replaced got the name's messages for seconds](862-a-name-goes-back-to-a-worker-that-lost-it.md)
- [Bug 863: a host survived a pause of 45 s that began with a long outage](863-a-pause-that-begins-with-a-long-outage.md)
- [Bug 864: a namesake struck a member that answered its peers, but lacked the registry](864-a-namesake-strikes-a-host-that-answers.md)
- [Bug 870: a node that is given the id of one from a lost view is not heard](870-a-lost-nodes-id-is-given-out-again.md)
- [Bug 890: data that is scattered to a host whose node is away leaves a ticket if that Dask worker ends](890-a-late-handles-ticket-outlives-its-worker.md)
- [Bug 891: a read of a Dask variable, dataset or metadata returned a stand-in that held nothing](891-a-late-read-holds-nothing.md)
- [Bug 892: each time that Dask asked again for several results, it left open tickets](892-asking-again-leaves-tickets.md)
- [Bug 893: a lambda in a message made a script's class method use the sender's globals](893-a-lambda-copies-a-class-method.md)
- [Bug 894: with Dask in threads, a passing fault replaced a result by a lasting stand-in](894-dask-in-threads-keeps-a-stand-in.md)
- [Bug 895: a stand-in for a handle could be iterated over](895-a-late-handle-sums-to-nought.md)
- [Bug 910: a slow or absent name service shut every host off](910-slow-names-shut-every-host-off.md)
- [Bug 911: the sound host of two shuts itself off](911-the-sound-host-of-two.md)
- [Bug 912: two hosts behind one firewall vouch for each other](912-two-walled-hosts.md) **Open.**
- [Bug 913: no repair went to a host that was shut off, though it was the only one left](913-no-repair-onto-the-only-host.md)
- [Bug 914: a lossy backup that got a value now and then was not replaced](914-a-trickle-keeps-a-lossy-backup.md)
- [Bug 920: a suspended job lost hosts if one host had just lacked the registry](920-a-suspension-after-an-outage-expels.md)
- [Bug 921: with a reader, a take-over that times out costs a busy holder its name](921-a-reader-costs-a-holder-its-name.md)
- [Bug 922: a worker that was paused before its first heartbeat was spared by its node's stop](922-a-worker-that-never-beat.md)
- [Bug 940: withheld copies on a full disk kept out their own replacements](940-withheld-files-keep-out-their-replacements.md)
- [Bug 941: what a node sets aside for waiting messages had no bound](941-what-is-set-aside-has-no-bound.md)
- [Bug 950: a backup made in views that were lost freed a checkpoint confirmed since](950-a-backup-of-a-lost-view-frees-a-checkpoint.md)
- [Bug 951: a node that was given the id of one from a lost view lost its first messages](951-a-reused-node-id-drops-messages.md)
- [Bug 952: a sweep skipped views that live members had, and split the cluster for good](952-a-sweep-skips-views-that-are-not-lost.md)
- [Bug 953: a host that was left out of a restore came back, and confirmed checkpoints were removed](953-old-removals-strike-reused-ticket-ids.md)
- [Bug 954: a plain restore skipped the view of a live host, and lost its checkpoint](954-a-restore-skips-the-views-of-a-live-host.md)
- [Bug 960: a handle to an array of no dimensions replaced a Dask task's exception](960-a-handle-replaces-a-tasks-exception.md)
- [Bug 961: a passing fault fails a peer-to-peer rechunk for good](961-a-passing-fault-fails-a-shuffle.md)
- [Bug 962: with Dask's shards in memory, a node's restart voids a rechunk's handles](962-shards-in-memory-are-void.md)
- [Bug 963: a `find_class` with the same decorator as its base's spends inner tickets early](963-one-decorator-twice.md)
- [Bug 980: `restore --without` a dead member also gives up a live newcomer](980-without-gives-up-a-live-newcomer.md)
- [Bug 1000: `publish` and `dumps` confirmed what had one copy](1000-a-publish-confirmed-one-copy.md)
- [Bug 1001: a host that needed detours to a few others shut itself off](1001-detours-shut-a-sound-host-off.md)
- [Bug 1020: Dask's token replaced the handles of a script's class by tuples](1020-a-token-replaces-a-class-handle.md)
- [Bug 1021: a Dask DataFrame's tasks had the user's own handles, so `drop` freed their arguments](1021-a-dataframe-keeps-the-users-handles.md)
- [Bug 1022: a handle after an open netCDF4 or h5py file in a Dask result was freed at its spill](1022-a-result-beside-an-open-file.md)
- [Bug 1023: on a Dask worker, a notebook's stored object computed with another edition's attributes](1023-dask-and-a-notebooks-editions.md) **Open.**
- [Bug 1024: in OpenMP threads, Fortran's `moorings_id` gave an id of the wrong length](1024-fortran-id-in-threads.md)
- [Bug 1025: with NumPy before 2.3, a NumPy truth value indexed a handle as 0 or 1](1025-a-numpy-boolean-index.md)
- [Bug 1026: equal instances of a notebook's class were unequal, if one came through a third process](1026-a-relayed-class-is-another.md)
- [Bug 1027: `np.vectorize` called its function on a handle, and not on the elements](1027-vectorize-takes-the-handle.md)
- [Bug 1028: a Dask `submit` on a closed client left an open ticket](1028-a-failed-submit-keeps-its-arguments.md)
- [Bug 1029: a dropped handle in a Dask result hid a live one, which was freed at its spill](1029-a-dropped-twin-frees-a-result.md)
- [Bug 1030: a Dask result from before `attach` was freed at its spill](1030-results-from-before-attach.md)
- [Bug 1031: an array of one of NumPy 2's user dtypes was saved, and could never be fetched](1031-a-dtype-with-no-code.md)
- [Bug 1032: an object that writes to an array as it is unpickled was saved, and could never be fetched](1032-an-object-that-writes-as-it-is-unpickled.md)
- [Bug 1040: a long `--expel-after` put off the sweep, and an expelled host's return](1040-a-long-expel-after-slows-the-sweep.md)
- [Bug 1041: `drain` returned when only the drained node knew of the hand-over](1041-a-drain-that-nobody-knew-of.md)
- [Bug 1042: `status` counted room that a repair could not use](1042-status-counts-room-that-is-taken.md)
- [Bug 1043: `ls` counted a value once for each handle in a reusable or addressed ticket](1043-ls-counts-a-value-twice.md)
- [Bug 1044: a host of a lost view confirmed puts for the next host that had its id](1044-a-restore-leaves-a-live-twin.md)
- [Bug 1045: a restore shut out keepers that had just joined again](1045-a-restore-shuts-out-returned-keepers.md)
- [Bug 1060: a restore that was refused had already removed a rival view's records](1060-a-refused-restore-has-removed-records.md)
- [Bug 1061: of two restores over a rival view, one removed what the other had written](1061-two-restores-over-a-rival-view.md)
- [Bug 1062: the sweep that settles the names skipped a live newcomer's view](1062-a-sweep-skips-a-newcomers-view.md)
- [Bug 1063: an interrupted `restore --without` made the next one ignore an `unpublish`](1063-an-interrupted-restore-vouches.md)
- [Bug 1080: a paused backup lost its place to a host that couldn't be dialled](1080-a-paused-backup-gave-way-to-a-shut-off-host.md)
- [Bug 1090: a full host evicted the last good bytes for their own repair](1090-a-repair-evicts-the-last-bytes.md)
- [Bug 1100: a lambda in a message made a script's private method use the sender's globals](1100-a-private-method-is-copied.md)
- [Bug 1101: a signal's handler that interrupted a queue's `get` was taken for the queue](1101-a-handler-inside-a-queues-get.md)
- [Bug 1102: values were still stored after a Dask task's exception had had their handles](1102-an-exception-waits-for-a-collection.md)
- [Bug 1103: an asyncio call raised `HandleDropped` when another task dropped its handle meanwhile](1103-a-handle-dropped-during-a-search.md)
- [Bug 1104: a shuffle's ticket stays if its worker is killed while the scheduler's node is down](1104-a-shuffles-ticket-outlives-its-maker.md)
- [Bug 1105: a process that ends just after a million scattered loads opens some tickets again](1105-more-loads-than-the-notes-hold.md)
- [Bug 1120: a script's class that has been through Dask keeps its handles after `drop`](1120-a-scripts-class-keeps-its-handles.md) **Open.**
- [Bug 1150: a restore shut out a keeper that joined again while it was cut off](1150-a-keeper-that-joins-unheard.md)
- [Bug 1160: a one-way firewall put both copies in one rack](1160-a-wall-puts-both-copies-in-one-rack.md)
- [Bug 1161: the larger side of a wall was shut off for good](1161-a-larger-side-is-shut-off.md)
- [Bug 1162: old hosts could not be drained onto two that they can't dial](1162-no-drain-onto-a-walled-side.md)
- [Bug 1163: a drain ended on a host that could serve nothing](1163-a-drain-ends-on-a-host-that-serves-nothing.md)
- [Bug 1180: `publish` accepts a container in which a value is lost](1180-a-published-container-with-a-lost-value.md)
- [Bug 1200: a Dask `submit` that raised a warning kept its arguments](1200-a-warning-keeps-a-graphs-arguments.md)
- [Bug 1220: a swap between two full hosts that used to end now hangs](1220-a-swap-that-ended-now-hangs.md)
- [Bug 1240: `put` took minutes if a class had a set that its members refer to](1240-a-set-that-its-members-know.md)
- [Bug 1241: an instance that came home was of another class](1241-an-instance-comes-home-a-stranger.md)
- [Bug 1242: a fetch that was tried twice returned a dropped handle](1242-a-second-try-finds-dropped-handles.md)
- [Bug 1260: in a full cluster, a silent host that keeps nothing holds up an open ticket](1260-a-silent-host-holds-up-an-open-ticket.md) **Open.**
- [Bug 1280: a restore over a rival view gave up a live newcomer that was not named](1280-a-rival-hides-a-live-newcomer.md)
- [Bug 1300: `status` warned of no room on a host that already carried the group's values](1300-carried-values-raise-a-false-warning.md)
- [Bug 1350: what is set aside can take a tiny store past its bound](1350-a-tiny-store-passes-its-bound.md)
- [Bug 1370: a relayed class is another if its set's members differ only in long tuples](1370-members-that-differ-in-long-tuples.md)
- [Bug 1371: a relayed class is another if two of its methods have the same set literal](1371-one-set-literal-in-two-methods.md)
- [Bug 1400: a `publish` or `unpublish` that raised `Refused` or `KeyboardInterrupt` had changed the name](1400-a-refused-change-was-made.md) **Open.**
- [Bug 1420: a Dask result that was released on its way became a lasting `LostHandle`](1420-a-released-result-comes-back-lost.md)
- [Bug 1421: a `multiprocessing.Queue` threw an item away if its handle could not be pickled](1421-a-queue-loses-an-item.md)
- [Bug 1422: `numpy.array_equal` said False of a handle whose fetch failed](1422-array-equal-hides-an-error.md)
- [Bug 1423: `numpy.ma.cov` of two handles gave wrong numbers](1423-a-mask-of-another-shape.md)
- [Bug 1424: Fortran refuses an empty expression](1424-an-empty-fortran-expression.md) **Open.**
- [Bug 1425: closing a worker of one's own voided a finished Dask result](1425-a-result-ends-with-the-users-worker.md) **Open.**
- [Bug 1426: the pickle manual's class with an out-of-band buffer was fetched with other bytes](1426-a-buffers-object-was-the-whole-value.md)
- [Bug 1427: two kinds of array subclass lost attributes that their own pickle keeps](1427-a-subclass-loses-attributes.md)
- [Bug 1428: a handle that a task scattered and then dropped was dropped for Dask too](1428-a-task-shares-what-it-scatters.md)
- [Bug 1440: `moorings cancel` failed while workers used other open tickets](1440-cancel-waits-for-other-tickets.md)
- [Bug 1442: on an emptied or old registry, `status` and `ls` counted no lost name](1442-an-emptied-registry-hides-a-lost-name.md)
- [Bug 1443: a keeper that had read of its expulsion could not restore, so the only live copy was out of reach](1443-an-expelled-keeper-cannot-restore.md)
- [Bug 1444: a checkpoint that was lost on the spill disks was not among `lost_names`, and `why` called it stored](1444-a-damaged-checkpoint-is-not-named.md)
- [Bug 1470: sound hosts on a wall's smaller side were shut off for a while](1470-a-walls-smaller-side-is-shut-off.md)
- [Bug 1471: the last keeper started no repair while it heard few hosts](1471-the-last-keeper-starts-no-repair.md)
- [Bug 1530: `handles[:] = filter(None, handles)` threw handles away](1530-a-filter-throws-handles-away.md)
- [Bug 1531: a relayed class is another if its first load failed](1531-a-failed-load-loses-the-orders.md)
- [Bug 1532: a cache that is not pickled makes a second class](1532-a-cache-reorders-a-set.md)
- [Bug 1533: a class that used a masked array was another once it had been relayed](1533-a-class-with-a-masked-array-is-another.md)
- [Bug 1534: on a Dask worker, a function's enumeration that used a masked array was two](1534-an-enumeration-with-a-masked-array-is-two.md)
- [Bug 1540: a keeper retreated from the members' history onto one cut-off host's](1540-a-keeper-retreats-onto-a-rival.md)
- [Bug 1541: an expelled keeper restored beside a live member that it had never heard of](1541-an-outsider-restores-beside-a-member.md)
- [Bug 1550: a draft that was reshaped in place was sealed with its old shape](1550-a-reshaped-draft.md)
- [Bug 1551: a big-endian subclass came with views of another array](1551-views-of-a-discarded-array.md)
- [Bug 1552: `numpy.array_equal` still says False of some things that it could not read](1552-array-equal-hides-other-errors.md)
- [Bug 1553: a `cancel` that Ctrl-C stops has ended its ticket](1553-an-interrupted-cancel.md) **Open.**
- [Bug 1554: a take-over that Ctrl-C stops can leave the name with nobody](1554-an-interrupted-take-over.md) **Open.**
- [Bug 1555: a manager's queue lost an item whose handle could not be pickled](1555-a-managers-queue.md)
- [Bug 1556: a `loads` raised `Expelled`, and had spent its ticket](1556-a-load-that-races-its-expulsion.md)
- [Bug 1560: a host with a queue of fetches took sound peers for walled off](1560-padding-waits-its-turn.md)
- [Bug 1561: a repair stayed behind a wall while its owner's workers were fetching](1561-a-busy-owner-sees-no-wall.md)
- [Bug 1562: a repair stayed with a lossy host while its owner's workers were fetching](1562-a-busy-owner-acquits-a-lossy-host.md)
- [Bug 1570: a suspension expelled a host whose first renewal had been late](1570-a-newcomers-first-renewal.md)
- [Bug 1571: a suspension expels a host that had just lost the registry](1571-a-suspension-just-after-a-cut.md)
- [Bug 1572: a short fetch times out after a suspension, while another host is still stopped](1572-a-short-fetch-after-a-suspension.md) **Open.**
- [Bug 1590: two editions that differ in a settled fill value count as one](1590-a-settled-fill-value.md)
- [Bug 1591: a message kept its body's class alive, with the handles in it](1591-a-message-keeps-its-class.md)
- [Bug 1600: the copy of a Dask result outlived the original's clean-up](1600-a-copied-result-is-finalized.md)
- [Bug 1601: the copy of a Dask result split a dict that its parts shared](1601-a-copied-result-splits-a-dict.md)
- [Bug 1602: the copy of a Dask result lost what `deepcopy` does not keep](1602-a-copied-result-loses-its-file.md)
- [Bug 1603: storing a Dask result took quadratic time](1603-storing-a-result-takes-quadratic-time.md)
- [Bug 1604: on a Dask worker, an enumeration that uses a big-endian masked array is two](1604-a-big-endian-masked-array.md)
- [Bug 1607: the copy of what a task scattered or gathered outlived the original's clean-up](1607-what-a-task-scatters-is-finalized.md)
- [Bug 1610: after a short outage of the larger rack, both copies were in the smaller one](1610-a-rack-comes-back-host-by-host.md)
- [Bug 1613: a big-endian subclass lost a view that its `__setstate__` made](1613-a-view-that-setstate-makes.md)
- [Bug 1620: peers that had been suspended too said that they had watched a host throughout](1620-a-suspension-does-not-break-a-watch.md)
- [Bug 1640: a ticket was loaded twice, if its loader was expelled as it settled with a full ring](1640-a-late-note-of-a-load.md)
- [Bug 1642: a repair stayed with a lossy host when the sound hosts were slow only towards its owner](1642-a-slow-sender-is-no-slow-backup.md)
- [Bug 1810: a cut of under 27 s can expel a host whose only peer was paused](1810-a-cut-beside-a-paused-peer.md)
- [Bug 1900: with no leader, a put can't go round three dead backups](1900-puts-with-no-leader.md)
- [Bugs 2300 and 2301: a link behind a wrong MTU, and a fetch in a bundle](2300-a-wrong-mtu-stopped-a-link.md)
- [Bug 2901: a ready line misses a group](2901-a-ready-line-misses-a-group.md)
- [Bug 2902: a drained host becomes a backup](2902-a-drained-host-becomes-a-backup.md)
- [Bug 3001: a stopping node discards the last copy](3001-a-stop-discards-last-copies.md)
- [Bug 3002: Ctrl-C of `up --join` loses published values](3002-up-join-loses-values.md)
- [Bug 3003: a ready line after a reboot misses the last copy](3003-a-ready-line-after-a-reboot.md)
- [Bug 3004: a ready line misses a value that was put without the log](3004-a-ready-line-and-unrecorded-groups.md)
- [Bug 3005: a container with a lost value replaces the last whole checkpoint](3005-a-container-with-a-lost-value.md)
- [Bug 3006: a returning host makes a second cluster](3006-a-returning-host-forks-the-cluster.md)
- [Bug 3007: paused hosts that miss eight restarts never come back](3007-eight-missed-restarts.md)
- [Bug 3008: an `expel --dead` that failed destroys a host that is back](3008-a-late-expel-dead.md)
- [Bug 3009: a node that a recovery left out withholds the last copy](3009-left-out-for-one-beat.md)
- [Bug 3010: one death loses values whose spilled backups were damaged](3010-damaged-backups-go-unseen.md)
- [Bug 3011: a drain with no room never ends, and is never undone](3011-a-drain-with-no-room.md)
- [Bug 3012: after a short cut, one death among three hosts stops the log](3012-one-death-after-a-short-cut.md)
- [Bug 3013: nodes that restart together sit in a dead cluster](3013-restarted-into-a-dead-cluster.md)
- [Bug 3014: a third voter that dies 3 s after two others can stop the log](3014-a-third-death-after-three-seconds.md)
- [Bug 3015: `status` does not say that one rack has both copies](3015-one-rack-has-both-copies.md)
- [Bug 3021: a save removed the only save of another job](3021-a-save-removes-another-jobs.md)
- [Bug 3022: a load left out an earlier prefix](3022-a-load-leaves-out-a-prefix.md)
- [Bug 3023: a suspended job took the run back](3023-a-stale-job-takes-the-run-back.md)
- [Bug 3024: a checkpoint needed room for three saves](3024-room-for-three-saves.md)
- [Bug 3025: a periodic save made a job lose both](3025-a-periodic-save-has-the-lock.md)
- [Bug 3026: the first node's death lost the checkpoint](3026-the-first-nodes-death.md)
- [Bug 3027: one silent host lost the checkpoint](3027-one-silent-host.md)
- [Bug 3028: with `--hosts`, Slurm's warning was missed](3028-slurms-warning-is-missed.md)
- [Bug 3029: a stray file lost the checkpoint](3029-a-stray-file.md)
- [Bug 3030: one host that could not write lost the checkpoint](3030-one-host-cannot-write.md)
- [Bug 3031: SIGTERM to every process lost the checkpoint](3031-sigterm-to-every-process.md)
- [Bug 3032: the checkpoint was lost with the working directory](3032-the-working-directory-goes.md)
- [Bug 3033: a user who could only read took the lock](3033-a-reader-takes-the-lock.md)
- [Bug 3034: a job with 50,001 names loses them all](3034-too-many-names-to-save.md)
- [Bug 3035: a save ran out of open files](3035-too-many-open-files.md)
- [Bug 3036: a job's last names came back in the next](3036-removed-names-come-back.md)
- [Bug 3037: one host's hung mount hung the save](3037-a-hung-mount.md)
- [Bug 3038: the group could rewrite a save](3038-the-group-can-rewrite-a-save.md)
- [Bug 3039: a job that saved at 84% full can't load its own save](3039-a-nearly-full-job-cannot-load.md)
- [Bug 3040: a load puts every name's object on one host](3040-every-names-object-on-one-host.md)
- [Bug 3041: a load deals a value to a host that is too small](3041-a-load-and-a-small-host.md)
- [Bug 3042: a drain of another host fails a load](3042-a-drain-fails-a-load.md)
- [Bug 3043: a save never catches up with names that are being replaced](3043-a-save-never-catches-up.md)
- [Bug 3044: NumPy can't read some saved arrays](3044-arrays-that-numpy-cannot-read.md)
- [Bug 3045: a saved array of 4,000 fields reads as opaque bytes](3045-a-wide-npy-header.md)
- [Bug 3051: one full store failed a run on only some ranks](3051-one-full-store-mixes-steps.md)
- [Bug 3052: a repeated `put_global` on a full store mixed two steps](3052-a-repeat-on-a-full-store.md)
- [Bug 3053: `put_global` took another tile after a timeout](3053-another-tile-after-a-timeout.md)
- [Bug 3054: a handler's exception ended a `put_global` that the program then repeated](3054-an-interrupted-put-global.md)
- [Bug 3055: a run that was interrupted was run twice](3055-an-interrupted-run-is-run-twice.md)
- [Bug 3056: one rank's wrong `root` or `timeout` left the ranks out of step](3056-a-wrong-root.md)
- [Bug 3057: a spare team on one rank mixed steps for good](3057-a-spare-team.md)
- [Bug 3058: with two plans, one death left the others waiting for good](3058-a-death-with-two-plans.md)
- [Bug 3059: a repeated `plan` gave the ranks different tags](3059-a-repeated-plans-tags.md)
- [Bug 3060: a repeated `put_global` needed twice the room](3060-a-repeat-needs-twice-the-room.md)
- [Bug 3061: a run that was polled never ended](3061-a-polled-run-never-ends.md)
- [Bug 3062: Ctrl-C locked a team for good](3062-ctrl-c-locks-a-team.md)
- [Bug 3063: a team's message kept `recv` from waiting for a restarted worker](3063-a-teams-message-and-recv.md)
- [Bug 3071: a published `uint16` tensor can never be looked up](3071-a-published-uint16-tensor.md)
- [Bug 3072: a `float8` buffer is put, and can never be fetched](3072-a-float8-buffer.md)
- [Bug 3073: a tensor's subclass reads as uninitialised memory](3073-a-tensor-with-no-memory.md)
- [Bug 3074: a negated view loses its sign](3074-a-negated-view.md)
- [Bug 3075: big-endian `bfloat16` is fetched as other numbers](3075-big-endian-bfloat16.md)
- [Bug 3076: a lazy tile loses its land mask](3076-a-lazy-tiles-mask.md)
- [Bug 3077: a gap reads as another value than its fill value](3077-another-fill-value.md)
- [Bug 3078: a tensor of one element is taken for a position](3078-a-tensor-as-an-index.md)
- [Bug 3079: a global array is called unequal to its own elements](3079-an-unequal-global-array.md)
- [Bug 3080: Fortran's `recv` forgets its tag after a timeout](3080-fortran-forgets-its-tag.md)
- [Bug 3081: reading a container's future late aborts the process](3081-a-future-that-is-read-late.md)
- [Bug 3082: SciPy's `lu_solve` crashes on a fetched factorisation](3082-scipy-writes-to-the-pivots.md)
- [Bug 3083: a child that is forked beside the first put of an array hangs](3083-a-fork-beside-the-first-array.md)
- [Bug 3084: a child that is forked beside an awaited put never exits](3084-a-fork-beside-a-paused-put.md)
- [Bug 3085: a child that is forked beside the fetch of a tensor hangs](3085-a-fork-beside-a-tensors-fetch.md)
- [Bug 3086: 40,000 awaited calls abort or hang the process](3086-many-awaited-calls.md)
- [Bug 3087: a fetch swallows a signal handler's exception](3087-a-fetch-swallows-a-handlers-error.md)
- [Bug 3088: ranks with the same fill value are refused](3088-a-fill-values-padding.md)
- [Bug 3089: a tensor with an attribute has no shape](3089-a-parameter-with-no-shape.md)
- [Bug 3090: a fetched model fails when it resizes a buffer](3090-a-fetched-tensor-cannot-grow.md) **Open.**
- [Bug 3091: `fetch_parts` gives arrays that are not NumPy's](3091-parts-that-are-not-numpys.md)
- [Bug 3101: a flushed message to a small host frees its values](3101-a-message-to-a-small-host.md)
- [Bug 3102: a value is freed while its handle waits in a queue](3102-a-handle-waits-in-a-queue.md)
- [Bug 3103: `published()` expels its caller once the names come to 64 MiB](3103-listing-many-names-expels.md)
- [Bug 3104: a message is lost with its sender's host, long after `send` returned](3104-an-unflushed-message-is-lost.md)
- [Bug 3105: a retry after Dask's shuffle on disk finds its values freed](3105-a-retry-after-a-disk-shuffle.md)
- [Bug 3106: Dask frees the value in a task's exception](3106-a-handle-in-a-tasks-exception.md)
- [Bug 3107: Dask frees the value in a worker plugin](3107-a-handle-in-a-worker-plugin.md)
- [Bug 3108: Dask frees the argument of an actor's call](3108-the-argument-of-an-actors-call.md)
- [Bug 3109: a shuffle frees values whose keepers live](3109-a-shuffle-and-two-restarts.md)
- [Bug 3110: a Dask dataframe turns handles into text](3110-a-dataframe-turns-handles-into-text.md)
- [Bug 3111: Dask's shuffle on disk keeps its values for good](3111-a-disk-shuffle-keeps-its-values.md)
- [Bug 3112: each `watch` keeps 2 KB until its peer goes](3112-a-forgotten-watch.md)
- [Bug 3121: a job's secret goes through its launcher's environment](3121-the-secret-in-the-launchers-environment.md)
- [Bug 3122: a node on default memory passes its job's limit](3122-default-memory-passes-the-limit.md)
- [Bug 3123: junk datagrams keep `recv` from returning](3123-junk-datagrams-hold-up-recv.md)
- [Bug 3124: each new view restarts the wait of a load](3124-each-view-restarts-a-wait.md)
- [Bug 3125: a put waits 40 s for room, and not 20](3125-a-put-waits-twice-for-room.md)
- [Bug 3126: a fetch with no room waits too long, and blames other hosts](3126-a-fetch-with-no-room.md)
- [Bug 3127: one host gets every backup of another rack](3127-one-host-backs-up-a-rack.md)
- [Bug 3128: the first hosts to join get most backups](3128-the-first-hosts-fill-first.md)
- [Bug 3129: `put(to=)` fills the consumer's host with backups](3129-aimed-puts-fill-the-consumer.md)
- [Bug 3130: the guide's room for a plan leaves out `--copies`](3130-a-plans-room-leaves-out-copies.md)
- [Bug 3131: a worker's `mlockall` fills its node's store](3131-mlockall-fills-the-store.md)
- [Bug 3132: a host list with blanks keeps only its first host](3132-a-host-list-with-blanks.md)
- [Bug 3133: a job that a rank submits is refused](3133-a-job-that-a-rank-submits.md)
- [Bug 3134: with `--hosts`, ranks under `--export=NONE` are told of no node](3134-ranks-are-told-of-no-node.md)
- [Bug 3135: `why` writes a worker's name raw to the terminal](3135-why-prints-a-raw-name.md)
- [Bug 3136: a TMPDIR with a Cyrillic name stops `LocalCluster`](3136-a-tmpdir-that-is-long-in-bytes.md)
- [Bug 3201: a drain leaves out the messages that wait behind a sent put](3201-a-drain-leaves-out-messages-behind-a-sent-put.md)
- [Bug 3202: `recv` by name gives a dead holder's message](3202-recv-by-name-gives-a-dead-holders-message.md)
- [Bug 3203: a failed load frees an open ticket's sound values](3203-a-failed-load-frees-a-tickets-sound-values.md)
- [Bug 3204: a paused node has a live worker called gone](3204-a-paused-node-makes-a-live-worker-gone.md)
- [Bug 3205: a wait for a name ignores a longer timeout](3205-a-wait-for-a-name-ignores-a-longer-timeout.md)
- [Bug 3206: `watch` by name ignores its timeout with no leader](3206-watch-ignores-its-timeout-with-no-leader.md)
- [Bug 3207: `recv` by name says `PeerGone` before a flushed message](3207-recv-by-name-says-gone-before-a-flushed-message.md)
- [Bug 3208: a `recv` that is short of memory aborts its process](3208-recv-short-of-memory-aborts.md)
- [Bug 3209: a take-over counts a suspension as waiting](3209-a-take-over-counts-a-suspension.md)
- [Bug 3210: a staggered suspension fails a lookup](3210-a-staggered-suspension-fails-a-lookup.md) **Open.**
- [Bug 3211: an endless `ttl` from C or Fortran becomes the node's default](3211-an-endless-ttl-in-c.md)
- [Bug 3212: `moorings.xarray.store` keeps only the recipe of indexed coordinates](3212-indexed-coordinates-are-not-stored.md)
- [Bug 3213: running an unrelated cell again stops a thread's cluster](3213-a-cell-stops-a-threads-cluster.md)
- [Bug 3214: a pause of its keepers frees a value whose handle is in a queue](3214-a-pause-frees-a-queues-value.md)
- [Bug 3215: `-fpack-derived` changes what Fortran puts and sends](3215-packed-fortran-types.md)
- [Bug 3216: `-fno-realloc-lhs` crashes the Fortran module](3216-fortran-without-reallocation.md)
- [Bug 3217: C and Fortran discard a body of handles that Python has pickled](3217-fortran-discards-a-stand-in.md)
- [Bug 3218: a `None` among handles moves Fortran's later handles up](3218-a-none-shifts-fortrans-handles.md)
- [Bug 3219: an empty part of an array loses its Fortran order](3219-an-empty-part-loses-its-order.md)
- [3221: a voter that leads again gives a stale read](3221-a-stale-read-in-a-second-term.md)
- [3222: the copies on a dead spill disk still count](3222-a-dead-spill-disk-is-still-counted.md)
- [3223: a dead spill disk stops its host's fetches](3223-a-dead-spill-disk-stops-fetches.md)
- [3224: one hung block stops all reads of a spill disk](3224-a-hung-block-takes-every-reader.md)
- [3225: a dangling link passes for having no save](3225-a-dangling-link-has-no-save.md)
- [3226: with no flock, a starting job removes a save under way](3226-a-starting-job-removes-a-save-under-way.md)
- [3227: a reinstall during a job loses its checkpoint](3227-a-reinstall-loses-a-checkpoint.md)
- [3228: a drain waits for a message without end](3228-a-drain-waits-for-mail-without-end.md)
- [3229: recover --accept reports a false success](3229-a-false-acceptance.md)
- [3230: a node of an earlier cluster captures a restarted node](3230-an-old-cluster-captures-a-node.md)
- [Bug 3231: a handle that is dropped after `Pool.apply_async` frees its value](3231-a-pool-pickles-late.md)
- [Bug 3232: formats changed, and the wire version did not](3232-the-wire-version-stayed.md)
- [Bug 3270: `recover --without` of hosts that still run makes two clusters](3270-a-false-recovery-makes-two-clusters.md) **Open.**
- [Bug 3271: a signal handler's `TypeError` during pickling is swallowed](3271-pickling-swallows-a-handlers-error.md)
- [Bug 3272: a ticket that has ended can be loaded again](3272-an-ended-ticket-loads-again.md) **Open.**
- [Bug 3274: one paused host can stop the puts of the rest](3274-a-paused-host-fills-the-others.md)
- [Bug 3275: the death of the only arbiter stops every call](3275-one-arbiter-stops-everything.md)
- [Bug 3277: messages can deadlock](3277-messages-can-deadlock.md) **Open.**
- [Bug 3278: any user of a host can read the page on loopback](3278-the-page-is-open-on-loopback.md)
- [Bug 3279: the directories above a node's socket are not checked](3279-the-directories-above-a-socket.md)
- [3282: a stop drops its mail for a paused host](3282-a-stop-drops-mail-for-a-paused-host.md)
- [3283: a host that hears of no later generation makes a second cluster](3283-an-unheard-generation-is-forked.md)
- [Bug 3289: nodes that `mpirun` started end at the job's SIGTERM](3289-mpirun-ends-the-nodes.md)
- [Bug 3290: of two prefixes that were saved in version 1, a load takes only the newer](3290-two-prefixes-in-version-1.md)
- [Bug 3291: a polled run failed for room that was about to be free](3291-a-polled-run-finds-no-room.md)
- [3292: a team's news to a rank that had left failed the next flush](3292-a-teams-news-fails-a-flush.md)
- [3293: news that crosses a rank's leaving fails the next flush](3293-news-crosses-a-ranks-leaving.md)
- [Bug 3295: a small `uint4` tensor could not be fetched](3295-a-small-uint4-tensor.md)
- [Bug 3296: a masked array that was printed is published, and can never be looked up](3296-a-masked-array-that-was-shown.md)
- [Bug 3297: a named tensor loses its names](3297-a-named-tensor.md)
- [Bug 3298: a global array with no tiles loses a structured dtype](3298-a-global-array-with-no-tiles.md)
- [3321: a slow sync loses the checkpoint](3321-a-slow-sync-loses-the-checkpoint.md)
- [3322: Slurm's time limit loses the checkpoint](3322-slurms-time-limit-loses-the-checkpoint.md)
- [3323: a job that starts during a save goes back](3323-a-job-that-starts-during-a-save-goes-back.md)
- [3324: a job that only reads sets the model aside](3324-a-job-that-only-reads-sets-the-model-aside.md)
- [3325: an abandoned save is mixed into its run](3325-an-abandoned-save-is-mixed-into-its-run.md)
- [3326: a save removes names that nobody loaded](3326-a-save-removes-names-that-nobody-loaded.md)
- [3327: a stale job that loaded a copy wins](3327-a-stale-job-that-loaded-a-copy-wins.md)
- [3328: another prefix's save hides damage](3328-another-prefixes-save-hides-damage.md)
- [3329: close hangs on a paused node](3329-close-hangs-on-a-paused-node.md)
- [3330: drop and close fail in a finalizer](3330-drop-and-close-fail-in-a-finalizer.md)
- [3331: a queued record array loses its values](3331-a-queued-record-array-loses-its-values.md)
- [3332: two hosts on default memory wait for each other](3332-two-hosts-on-default-memory-wait-for-each-other.md)
- [3341: a stop loses a group that fits no single host](3341-a-group-fits-no-single-host.md)
- [3342: a stop gives backups the room that last copies need](3342-backups-take-the-room-of-last-copies.md)
- [3343: recv_many gives one message of an exited worker](3343-recv-many-gives-one-message.md)
- [Bug 3344: running a cell again waits a minute for a handover](3344-a-cell-waits-for-a-handover.md)
- [3345: running an unrelated cell again stops a task's cluster](3345-a-cell-stops-a-tasks-cluster.md)
- [3346: an infinite wait for a name ends early](3346-an-infinite-wait-for-a-name-ends.md)
- [3347: a stop gives up while its handover advances](3347-a-stop-gives-up-while-it-advances.md)
- [3361: a second team that is made late is mixed with the first](3361-two-teams-are-taken-for-one.md)
- [3362: a rank with no step lets the others' steps differ](3362-steps-are-compared-only-with-the-takers.md)
- [3363: a root's NaN is refused as another fill value](3363-a-roots-nan-is-not-the-others.md)
- [3364: a record's fill value is refused for text that fits](3364-text-in-a-records-fill-value.md)
- [3365: xarray.store computes all of a RangeIndex](3365-store-computes-a-range-index.md)
- [3366: a tile that is a deque of masked rows loses its mask](3366-a-deque-of-masked-rows.md)
- [3367: a repeat with the same padded tile is refused](3367-a-repeat-with-padded-records.md)
- [3368: a null result in C mixes two steps](3368-a-null-result-skips-the-call.md)
- [3369: the time between two tries counts as a lack of room](3369-time-between-tries-counts-as-lack-of-room.md)
- [3370: a sound published value is called lost after a second mending](3370-a-second-mending-is-ignored.md)
- [3371: a strided part of one column in C order is put in Fortran's](3371-a-strided-column-changes-its-order.md)
- [3372: empty reads of a global array and of fetch_parts lose Fortran's order](3372-empty-parts-of-global-arrays.md)
- [3376: a save to a second directory is set aside](3376-a-save-to-a-second-directory-is-set-aside.md)
- [3377: a damaged older save blocks its prefix's newer ones](3377-a-damaged-older-save-blocks-its-prefixs-newer-ones.md)
- [3378: removed names of a save loaded in part come back](3378-removed-names-of-a-save-loaded-in-part-come-back.md)
- [3379: with no flock a killed save blocks every later one](3379-with-no-flock-a-killed-save-blocks-every-later-one.md)
- [3380: a job that starts during a slow sync goes back](3380-a-job-that-starts-during-a-slow-sync-goes-back.md)
- [3381: a save of its own prefix is set aside](3381-a-save-of-its-own-prefix-is-set-aside.md)
- [3382: close returns with the worker still in the cluster](3382-close-returns-with-the-worker-still-in-the-cluster.md)
- [3383: a stop gives up on mail that is flowing](3383-a-stop-gives-up-on-mail-that-is-flowing.md)
- [3384: a whole save hides another prefix's damage](3384-a-whole-save-hides-another-prefixs-damage.md)
- [3385: an idle job does not renew a purged save](3385-an-idle-job-does-not-renew-a-purged-save.md)
- [3386: going back in one prefix hides the other](3386-going-back-in-one-prefix-hides-the-other.md)
- [3391: added hosts drop last copies once their founder is closed](3391-a-cluster-outlives-its-founder.md)
- [3392: a hopeless stop goes on for minutes](3392-a-hopeless-stop-goes-on.md)
- [3393: a stop still gives up in the middle of a slow copy](3393-a-stop-gives-up-in-a-slow-copy.md)
- [3401: an archive brings removed names back](3401-an-archive-brings-removed-names-back.md)
- [3402: a stale prefix brings removed names back](3402-a-stale-prefix-brings-removed-names-back.md)
- [3403: an idle job does not renew a damaged save](3403-an-idle-job-does-not-renew-a-damaged-save.md)
- [3404: a reused path excuses a damaged save](3404-a-reused-path-excuses-a-damaged-save.md)
- [3405: branches of a save loaded in part are mixed](3405-branches-of-a-save-loaded-in-part-are-mixed.md)
- [3406: with no locks a job starts before a stalled save](3406-with-no-locks-a-job-starts-before-a-stalled-save.md) **Open.**
- [3408: added hosts wait for an ended cluster with voters](3408-added-hosts-wait-for-an-ended-cluster-with-voters.md)
- [3416: a kept spare team leaves every rank waiting](3416-a-kept-spare-team-leaves-every-rank-waiting.md)
- [3417: a kept spare team mixes steps that overlap](3417-a-kept-spare-team-mixes-steps-that-overlap.md)
- [3418: a late rank with a spare team mixes steps](3418-a-late-rank-with-a-spare-team-mixes-steps.md)
- [3419: a timeout in one team has a sound second team refused](3419-a-timeout-in-one-team-has-a-sound-second-team-refused.md)
- [Bug 3501: a stopping node holds up repairs](3501-a-stopping-node-holds-up-repairs.md)
- [Bug 3502: a drain throws away a sent put](3502-a-drain-throws-away-a-sent-put.md)
- [Bug 3503: a call by name gives up with no leader](3503-a-call-by-name-gives-up-with-no-leader.md)
- [Bug 3504: a stop forgets that tickets were loaded](3504-a-stop-forgets-loaded-tickets.md)
- [Bug 3505: a waiting message stops every fetch](3505-a-waiting-message-stops-every-fetch.md)
- [Bug 3506: repairs take each other's room](3506-repairs-take-each-others-room.md)
- [Bug 3507: recv discards a body that found no room](3507-recv-discards-a-body-that-found-no-room.md)
- [Bug 3508: a waiting fetch holds up a repair](3508-a-waiting-fetch-holds-up-a-repair.md)
- [Bug 3509: a repair waits on a host that is too small](3509-a-repair-waits-on-a-host-that-is-too-small.md)
- [Bug 3510: a repair tries full hosts one at a time](3510-a-repair-tries-full-hosts-in-turn.md)
- [Bug 3511: fetches in a moving line raise `StoreFull`](3511-a-moving-line-of-fetches-fails.md)
- [Bug 3512: orderly stops take the log with them](3512-orderly-stops-take-the-log-with-them.md)
- [Bug 3531: a Dask worker that starts before its node frees results early](3531-a-dask-worker-that-starts-before-its-node.md)
- [Bug 3532: a repeated `attach` succeeds without setting up a worker](3532-a-repeated-attach-sets-nothing-up.md)
- [Bug 3533: a tensor loses `channels_last`, and a fused optimizer then trains wrongly](3533-a-tensor-loses-channels-last.md)
- [Bug 3534: a stand-in that is dropped while it waits in a queue frees its value](3534-a-queued-stand-in-gets-no-spare.md)
- [Bug 3535: an asyncio `close` waits for the threads that it should end](3535-an-asyncio-close-waits-for-a-free-thread.md)
- [Bug 3536: Dask reads every variable of a lazy dataset to measure it](3536-dask-reads-a-lazy-dataset-whole.md)
- [Bug 3537: a manager's queue keeps a value that has been taken from it](3537-a-manager-keeps-its-last-handle.md) **Open.**
- [Bug 3538: an executor's child keeps the arguments of a task that failed](3538-an-executor-keeps-a-failed-tasks-arguments.md) **Open.**
- [Bug 3539: a fetched `coo_matrix` is read-only](3539-a-fetched-coo-matrix-is-read-only.md)
- [Bug 3540: a value is freed while its handle waits in mpi4py's executor](3540-an-mpi-executor-pickles-late.md)
- [Bug 3541: a task that is submitted again keeps the scheduler's void handles](3541-a-task-submitted-again-keeps-void-handles.md) **Open.**
- [Bug 3542: `--ticket-ttl` frees the values in a peer-to-peer shuffle](3542-a-ticket-ttl-ends-a-shuffles-hold.md)
- [Bug 3543: a Dask scheduler that dies in a shuffle leaves its values for good](3543-a-killed-scheduler-leaks-a-shuffle.md) **Open.**
- [Bug 3544: a copy of a void result keeps Dask from computing it again](3544-a-void-result-outlives-its-worker.md) **Open.**
- [Bug 3545: a wrong `put_global` succeeds on every rank but its root](3545-a-put-global-fails-only-on-its-root.md)
- [Bug 3546: one lost tile makes the others unreadable, once Dask has passed the array on](3546-a-lost-tile-hides-the-others-in-dask.md)
- [Bug 3547: a Fortran run in place on a component can't be repeated](3547-a-fortran-run-in-place-cannot-be-repeated.md)
- [3561: a closed terminal loses last copies](3561-a-closed-terminal-loses-last-copies.md)
- [3562: SIGQUIT leaves added nodes running](3562-sigquit-leaves-added-nodes-running.md)
- [3563: a stop beside a death stops the log](3563-a-stop-beside-a-death-stops-the-log.md)
- [3564: stopping nodes take their votes along](3564-stopping-nodes-take-their-votes-along.md)
- [3565: a job's host hands nothing over](3565-a-jobs-host-hands-nothing-over.md)
- [3566: a job exits with 120](3566-a-job-exits-with-120.md)
- [3567: an upgraded run keeps a third save](3567-an-upgraded-run-keeps-a-third-save.md)
- [3568: up does not tell of its last death](3568-up-does-not-tell-of-its-last-death.md)
- [3569: a save to an unshared disk](3569-a-save-to-an-unshared-disk.md)
- [3570: added hosts inherit a blocked SIGTERM](3570-added-hosts-inherit-a-blocked-sigterm.md)
- [3571: a typed signal misses the command](3571-a-typed-signal-misses-the-command.md)
- [3572: a returning manifest revives names](3572-a-returning-manifest-revives-names.md)
- [3573: a hidden file fails the first save](3573-a-hidden-file-fails-the-first-save.md)
- [3574: an unreadable rival is passed over](3574-an-unreadable-rival-is-passed-over.md)
- [3575: a lost mount hides a checkpoint](3575-a-lost-mount-hides-a-checkpoint.md)
- [3576: a death after a reinstall](3576-a-death-after-a-reinstall.md)
- [3577: a browsed save stays unsaid](3577-a-browsed-save-stays-unsaid.md)
- [Bug 3591: scribes that still check a save disturb the next](3591-a-check-outlives-its-crew.md)
- [3601: a hang-up ends a node with no handover](3601-a-hang-up-kills-a-node.md)
- [3602: a death just after `recover` stops the log again](3602-a-death-just-after-recover.md)
- [Bug 3611: `mlockall` after connecting fills the node's store](3611-mlockall-after-connecting.md) **Open.**
- [Bug 3621: a blocked `send` returns success after its receiver has gone](3621-a-blocked-send-reports-success.md)
- [Bug 3622: `--ticket-ttl` frees the values of a late MPI message](3622-mpi-messages-inherit-a-deadline.md)
- [Bug 3623: a scheduler that ends leaves the tickets of plugins and of shuffles on disk](3623-a-scheduler-leaves-its-tickets.md)
- [Bug 3624: Dask frees what an argument puts as the scheduler pickles it](3624-an-argument-that-puts-each-time.md)
- [Bug 3631: a fill value beyond a float of 4 or 6 bits became its largest number](3631-small-floats-saturate.md)
- [Bug 3632: the timeout of `moorings_ifetch` did not bound its fetch](3632-a-started-fetch-ignores-its-timeout.md)
- [3641: going back discards a repaired copy](3641-going-back-discards-a-repaired-copy.md)
- [3642: going back leaks lost names](3642-going-back-leaks-lost-names.md)
- [3643: a ceded address is never taken back](3643-a-ceded-address-is-never-taken-back.md)
- [3644: the last voter refuses its successor](3644-the-last-voter-refuses-its-successor.md)
- [3645: fetches prolong a stuck stop](3645-fetches-prolong-a-stuck-stop.md)
- [Bug 3661: a repair condemns a doubted last copy](3661-a-repair-condemns-a-doubted-last-copy.md)
- [Bug 3662: drafts hide repairs that may jam](3662-drafts-hide-a-jam.md)
- [Bug 3663: a large store's group fits no small host](3663-a-large-stores-group-fits-no-small-host.md)
- [Bug 3664: quick puts still fill one backup](3664-quick-puts-still-fill-one-backup.md)
- [Bug 3665: status says no room where there is](3665-status-says-no-room-where-there-is.md)
- [Bug 3666: a drain onto a hung disk never ends](3666-a-drain-onto-a-hung-disk-never-ends.md)
- [3681: a purged spare save is a rival](3681-a-purged-spare-save-is-a-rival.md)
- [3682: an unreadable rival loses to a copy](3682-an-unreadable-rival-loses-to-a-copy.md)
- [3683: a twin in an archive is no rival](3683-a-twin-in-an-archive-is-no-rival.md)
- [3684: loading one dataset removes another](3684-loading-one-dataset-removes-another.md)
- [3685: another prefix blinds a stale job](3685-another-prefix-blinds-a-stale-job.md)
- [3686: a load by path blinds a stale job](3686-a-load-by-path-blinds-a-stale-job.md)
- [3687: an upgraded archive revives names](3687-an-upgraded-archive-revives-names.md)
- [3688: mpirun leaves the secret behind](3688-mpirun-leaves-the-secret-behind.md)
- [3689: a lost mount revives removed names](3689-a-lost-mount-revives-removed-names.md)
- [Bug 3701: a decoded lazy variable has the Dask token of its raw numbers](3701-decoded-variables-share-a-token.md)
- [Bug 3702: a pool misses the handles in a flat iterator](3702-a-pool-misses-the-handles-in-a-flat-iterator.md)
- [Bug 3703: one lost value fails a whole shuffle](3703-one-lost-value-fails-a-whole-shuffle.md)
- [Bug 3704: a result with a lost value cannot be submitted](3704-a-result-with-a-lost-value-cannot-be-submitted.md)
- [Bug 3705: an actor's answer calls a sound value lost](3705-an-actors-answer-calls-a-sound-value-lost.md)
- [Bug 3706: an actor gets another value's handle](3706-an-actor-gets-another-values-handle.md)
- [Bug 3707: Dask frees what an argument puts as it is pickled](3707-Dask-frees-what-an-argument-puts-as-it-is-pickled.md)
- [3721: a body that fits no memory blocks the mail](3721-a-body-that-fits-no-memory-blocks-the-mail.md)
- [3722: a fork beside a lookups import hangs](3722-a-fork-beside-a-lookups-import-hangs.md)
- [3723: a batch of pivots crashes scipy](3723-a-batch-of-pivots-crashes-scipy.md)
- [3724: a decoded lazy variable is called unequal](3724-a-decoded-lazy-variable-is-called-unequal.md)
- [3725: late news has a sound team refused](3725-late-news-has-a-sound-team-refused.md)
- [3726: a skipped step has every later team refused](3726-a-skipped-step-has-every-later-team-refused.md)
- [3727: a late signal spends a ticket](3727-a-late-signal-spends-a-ticket.md)
- [3728: a signal in a recv waits out the next sleep](3728-a-signal-in-a-recv-waits-out-the-next-sleep.md) **Open.**
- [3729: a part of a reshaped column changes its order](3729-a-part-of-a-reshaped-column-changes-its-order.md) **Open.**
- [3730: an empty part of a transposed row changes its order](3730-an-empty-part-of-a-transposed-row.md)
- [3741: a local job breaks Open MPI's list](3741-a-local-job-breaks-open-mpis-list.md)
- [3742: hosts with counts on one line](3742-hosts-with-counts-on-one-line.md)
- [3743: up stops telling of deaths](3743-up-stops-telling-of-deaths.md)
- [3744: Ctrl-C misses a command's children](3744-ctrl-c-misses-a-commands-children.md)
- [3745: a moving line of slices fails](3745-a-moving-line-of-slices-fails.md)
- [3746: each task of a heterogeneous job gets a cluster](3746-each-task-of-a-heterogeneous-job-gets-a-cluster.md)
- [3747: an orderly stop lets an earlier cluster back](3747-an-orderly-stop-lets-an-earlier-cluster-back.md)
- [3748: going back frees a value that was published again](3748-going-back-frees-a-value-that-was-published-again.md)
- [Bug 3749: a put that was held back lacks the 20 s that the fine print gave it](3749-a-held-back-put-lacks-its-20-s.md)
- [Bug 3751: `status` times out beside a slow host](3751-status-times-out-beside-a-slow-host.md)
- [Bug 3752: `moorings check` restarts a node that is still stopping](3752-the-check-restarts-a-node-that-is-stopping.md)
- [Bug 3753: `moorings check` can miss a build that confirms a put before its backup has it](3753-the-check-can-miss-a-lacking-backup.md)
- [Bug 3801: a group from a busy time fits no small host](3801-a-busy-stores-group-fits-no-small-host.md)
- [Bug 3802: a recovered name holds nothing](3802-a-recovered-name-holds-nothing.md)
- [Bug 3821: SciPy crashes on a fetched array that it is allowed to overwrite](3821-scipy-overwrites-a-fetched-array.md) **Open.**
- [Bug 3822: a tensor can't be fetched inside `torch.vmap`](3822-a-fetch-inside-vmap-fails.md)
- [Bug 3823: a scheduler's plugin keeps its values after it is removed](3823-a-removed-scheduler-plugin-keeps-its-values.md)
- [Bug 3824: a failed Dask task keeps its arguments once `result()` has raised](3824-a-failed-future-keeps-its-arguments.md) **Open.**
- [3841: a chained job misses the warning](3841-a-chained-job-misses-the-warning.md)
- [3842: a SIGINT to the steps loses the checkpoint](3842-a-sigint-to-the-steps-loses-the-checkpoint.md)
- [3843: a host list under Slurm hangs the job](3843-a-host-list-under-slurm-hangs-the-job.md)
- [3844: the default memory ignores the job](3844-default-memory-ignores-the-job.md)
- [3845: cores are taken for hosts](3845-cores-are-taken-for-hosts.md)
- [3861: a load by path blinds a stale job, if either save has no prefix](3861-a-load-by-path-blinds-a-job-with-no-prefix.md)
- [3862: an old node that wakes during a restart captures the new one](3862-an-old-node-that-wakes-during-a-restart.md)
- [3863: an old node that wakes during a reboot captures the new one](3863-an-old-node-that-wakes-during-a-reboot.md) **Open.**
- [3864: a returning host makes a second cluster with a node that has lost its files](3864-an-emptied-folder-lets-a-generation-fork.md) **Open.**
- [3865: a job that a rank submits is refused under `hidepid`](3865-a-chained-job-is-refused-under-hidepid.md)
- [3866: a saved array of objects is no `.npy` file](3866-an-array-of-objects-is-no-npy-file.md) **Open.**
- [3871: a repaired copy comes back too late](3871-a-repaired-copy-comes-back-too-late.md)
- [3872: going back forgets an open ticket](3872-going-back-forgets-an-open-ticket.md)
- [3873: with no leader, a longer timeout ends at 10 s](3873-a-longer-timeout-ends-at-10-s.md)
- [3874: a ready line counts the copies of a stopping node](3874-a-ready-line-counts-a-stopping-node.md)
- [3875: a cancel gives up on a live backup](3875-a-cancel-gives-up-on-a-live-backup.md)
- [3876: two recoveries give out one id](3876-two-recoveries-give-out-one-id.md)
- [Bug 3877: a recovered name holds too much](3877-a-recovered-name-holds-too-much.md)
- [Bug 3881: groups don't change places for a repair](3881-groups-do-not-change-places.md)
- [Bug 3882: two puts that can't give way wait for each other](3882-two-puts-that-cannot-give-way.md)
- [Bug 3883: shared directories above a node's socket](3883-shared-directories-above-a-socket.md) **Open.**
- [Bug 3884: handles that are forwarded to a paused host fill their maker's store](3884-handles-forwarded-to-a-paused-host.md) **Open.**
- [Bug 3885: an undone drain leaves the other hosts full](3885-an-undone-drain-leaves-the-others-full.md)
- [Bug 3886: `status` counts on the room of a late host](3886-status-counts-on-a-late-host.md)
- [Bug 3891: `--ticket-ttl` frees a Dask task's arguments](3891-a-ticket-ttl-frees-a-tasks-arguments.md)
- [Bug 3892: `fire_and_forget` keeps a quick task's arguments for good](3892-fire-and-forget-keeps-a-task.md)
- [Bug 3893: a Dask client that dies as it submits leaves its arguments' values](3893-a-client-that-dies-as-it-submits.md) **Open.**
- [Bug 3894: a recovery that loses many changes of names leaves values for good](3894-many-lost-names-keep-their-values.md)
- [Bug 3895: a message that no other host has yet is lost with its sender's](3895-a-message-that-has-not-left-its-host.md) **Open.**
- [Bug 3896: a silent keeper is dropped in favour of one that has stopped answering](3896-a-silent-keeper-is-dropped-for-a-late-one.md)
- [3901: a column of a reshaped grid takes its table's order](3901-a-reshaped-grid-takes-its-tables-order.md)
- [3902: an empty part of a row is put in C order](3902-an-empty-part-of-a-row-is-in-c-order.md) **Open.**
- [3903: an object whose own pickle can't be loaded is confirmed](3903-a-pickle-that-cannot-be-loaded-is-confirmed.md)
- [3911: a rank whose put has failed blames another](3911-a-rank-whose-put-failed-blames-another.md)
- [Bug 3921: a temporary directory that `TMP` or `TEMP` names is refused](3921-a-temporary-directory-is-refused.md)
- [3931: a reinstated keeper overrules the first](3931-a-reinstated-keeper-overrules-the-first.md)
- [3932: a host that was lent to another cluster never rejoins](3932-a-lent-host-never-rejoins.md)
- [3941: a load of another job's `aside-N` blinds a stale job](3941-another-jobs-aside-blinds-a-stale-job.md)
- [3942: a successor that joins late stays, unwatched](3942-a-late-successor-stays.md)
- [3943: Slurm's warning ends Open MPI 5's daemons, and loses the checkpoint](3943-a-warning-ends-open-mpi-5.md)
- [Bug 3951: a silent deputy hides a sender's death](3951-a-silent-deputy-hides-a-senders-death.md)
- [Bug 3952: a deputy that was full for a moment never takes a long body again](3952-a-deputy-never-takes-a-body-again.md)
- [Bug 3953: a forwarded body takes a bystander's room for as long as its receiver is full](3953-a-forwarded-body-takes-a-bystanders-room.md)
- [Bug 3954: a cut from the deputy hides a sender's death for as long as it lasts](3954-a-cut-from-the-deputy-hides-a-senders-death.md)
- [Bug 3961: a grid of indices passes for pivots](3961-a-grid-of-indices-passes-for-pivots.md)
- [Bug 3962: a flattened stack of pivots crashes SciPy](3962-a-flattened-stack-of-pivots-crashes-scipy.md) **Open.**
- [Bug 3963: attaching again breaks Dask's broadcasts](3963-attaching-again-breaks-broadcasts.md)
- [3971: a host that was lent under the same secret does not rejoin by itself](3971-a-host-lent-under-the-same-secret.md) **Open.**
- [Bug 3975: Fortran's MPI `recv` discards a message that it can't load for now](3975-fortrans-mpi-recv-discards-a-message.md)
- [Bug 3981: a repair needs a longer rearrangement](3981-longer-rearrangements.md) **Open.**
- [3985: hosts are taken for a list of cores](3985-hosts-are-taken-for-cores.md)
- [Bug 3991: a silent deputy delays `PeerGone` by `expel_after`](3991-a-silent-deputy-delays-peer-gone.md) **Open.**
- [Bug 4001: a load waits for room on each host in turn](4001-a-load-waits-for-room-on-each-host.md) **Open.**
- [Bug 4002: a repeated `put_global` hides a full backup](4002-a-repeated-put-global-hides-a-full-backup.md)
- [4021: a rebound team after a skipped step has every later team refused](4021-a-rebound-team-after-a-skipped-step.md)
- [4022: a pool hangs once the handle in its `initargs` is dropped](4022-dropped-initargs-hang-a-pool.md)
- [4023: a pool's task with a lost value keeps its other arguments for good](4023-a-lost-argument-leaks-the-others.md)
- [4024: an MPI team's `plan.run` does not move on its own `isend`](4024-an-isend-before-a-plan.md)
- [4025: a Dask result that is made again keeps its old value](4025-a-result-that-is-made-again-keeps-its-old-value.md) **Open.**
- [Bug 4041: a host in one of Open MPI's comments gets a node](4041-a-host-in-a-comment-gets-a-node.md)
- [Bug 4042: a host file's ports are dropped](4042-a-host-files-ports-are-dropped.md) **Open.**
- [Bug 4043: a drain with no leader never ends](4043-a-drain-with-no-leader-never-ends.md)
- [Bug 4044: a job that has lost a host can start no cluster](4044-a-job-that-has-lost-a-host-starts-no-cluster.md) **Open.**
- [Bug 4061: a spare team and a skipped step join one field to another](4061-a-spare-and-a-skipped-step-mix-fields.md)
- [Bug 4062: the repairs after a sender's death evict its deputy's body](4062-repairs-evict-a-deputys-body.md)
- [Bug 4063: a plain loop that skips one call joins later calls to the wrong ones](4063-a-loop-that-skips-a-call-mixes-steps.md)
- [4081: a long `isend` does not move during `plan.run`](4081-a-long-isend-before-a-plan.md) **Open.**
- [4101: a reserve has missed a ticket](4101-a-reserve-has-missed-a-ticket.md)
- [4102: `status` misses what a reserve lacks](4102-status-misses-what-a-reserve-lacks.md)
- [4103: an emptied keeper comes back first](4103-an-emptied-keeper-comes-back-first.md)
- [Bug 4111: short messages beyond a deputy's share are lost with their sender's host](4111-more-than-a-deputy-takes.md)
- [Bug 4112: a message behind a waiting put is lost with its sender's host](4112-a-message-behind-a-waiting-put.md)
- [Bug 4121: a row of a grid of indices takes a mapping](4121-a-row-of-indices-takes-a-mapping.md) **Open.**
- [Bug 4122: an executor that has had no task does not hold its `initargs`](4122-an-executor-with-no-task-holds-no-initargs.md) **Open.**
- [Bug 4123: the successor of a child that died gets no value from dropped `initargs`](4123-a-dead-childs-successor-gets-no-initargs.md) **Open.**
- [4131: a spare team mixes the fields of one step](4131-a-spare-team-mixes-the-fields-of-one-step.md)
- [4132: a signal in a process's first run becomes a `TypeError`](4132-a-signal-in-a-first-run-becomes-a-type-error.md)
- [4141: teams that are made again after an error are refused for good](4141-teams-that-are-made-again-are-refused-for-good.md)
- [4142: an `isend` from a full host raises `StoreFull`](4142-an-isend-from-a-full-host.md) **Open.**
- [4143: a `plan` that is repeated after it returned leaves every rank waiting](4143-a-plan-repeated-after-it-returned.md)
- [Bug 4151: a paused sender's body keeps other hosts' puts out](4151-a-paused-senders-body-keeps-puts-out.md)
- [Bug 4152: a dead sender's body keeps repairs out](4152-a-dead-senders-body-keeps-repairs-out.md)
- [Bug 4161: the handles in a pool's `initargs` slow every `drop`](4161-initargs-slow-every-drop.md)
- [Bug 4162: a plain pool keeps a value that everyone has dropped](4162-a-plain-pool-keeps-dropped-initargs.md)
- [Bug 4163: a program that ends on a task's error leaves its tickets](4163-an-exit-leaves-an-unsent-tasks-tickets.md)
- [Bug 4164: an idle executor keeps the values of a task that it could not send](4164-an-idle-executor-keeps-an-unsent-task.md)
- [4171: an emptied keeper overrules a reserve](4171-an-emptied-keeper-overrules-a-reserve.md)
- [4172: a drain that says it is undone finishes](4172-a-drain-that-says-it-is-undone-finishes.md)
- [4173: a value that a reserve lacks is never called lost](4173-a-value-that-a-reserve-lacks-is-never-lost.md)
- [4174: a few seconds with no leader end a long drain](4174-a-short-outage-ends-a-long-drain.md)
- [4191: a value that was freed in lost entries is never called lost](4191-a-value-freed-in-lost-entries-is-never-lost.md)
- [4201: an unsent task keeps its values in a process that has used Dask](4201-an-unsent-task-leaks-after-dask.md)
- [4202: a rank keeps the parts of a plan that it never got](4202-parts-of-a-plan-that-a-rank-never-got.md)
- [5001: an opened file is put and saved without its numbers](5001-an-opened-file-is-put-without-its-numbers.md)
- [5002: a `memoryview` of numbers comes back as bytes](5002-a-memoryview-comes-back-as-bytes.md)
- [5003: only one signal saves a job](5003-only-one-signal-saves-a-job.md)
- [5004: a halo that starts before the edge comes back empty](5004-a-halo-before-the-edge-is-empty.md)
- [5005: host files are misread in silence](5005-host-files-are-misread.md)
- [5006: a job that is suspended by SIGTSTP is expelled](5006-a-suspended-job-is-expelled.md)
- [5007: a real-time rank is expelled as it computes](5007-a-real-time-rank-is-expelled.md)
- [5008: leaving a pool early leaks its values](5008-leaving-a-pool-early-leaks-its-values.md)
- [5009: a send that MPI refuses keeps its value](5009-a-send-that-mpi-refuses-keeps-its-value.md)
- [5010: a collection fails a process's first `send` of a named tuple](5010-a-collection-fails-a-first-send.md)
- [Bugs 5011 to 5013: the default store counts memory that it can't have](5011-the-default-store-counts-memory-that-it-cannot-have.md)
- [Bug 5014: a worker is charged for values that others hold](5014-a-worker-is-charged-for-values-that-others-hold.md)
- [Bug 5015: shared huge pages bring freed memory back](5015-shared-huge-pages-bring-freed-memory-back.md)
- [Bug 5021: a name's second address is never tried](5021-a-names-second-address-is-never-tried.md)
- [5022: Hydra binds each node to one core](5022-hydra-binds-each-node-to-one-core.md)
- [5023: a cleaner of /tmp takes a running cluster's files](5023-a-cleaner-takes-a-running-clusters-files.md)
- [5024: `team.recv` uses a matched probe when mpi4py is told not to](5024-recv-always-uses-a-matched-probe.md)
- [5025: DLPack's refusal is no `BufferError`](5025-dlpacks-refusal-is-no-buffer-error.md)
- [Bug 5101: other hosts' backups keep a host's own workers out](5101-backups-keep-a-hosts-own-workers-out.md)
- [Bug 5102: puts fail while their bytes move](5102-puts-fail-while-their-bytes-move.md)
- [Bug 5103: a gather waits for its root, beside idle backups](5103-a-gather-waits-for-its-root.md)
- [Bug 5104: lookups wait for a whole host's repair, and raise](5104-lookups-wait-for-a-whole-repair.md)
- [Bug 5105: a save waits 15 s for a host that has left](5105-a-save-waits-for-a-gone-hosts-scribe.md)
- [5211. A host wipes the last copy of a value that a lost entry published](5211-a-lost-names-last-copy-is-wiped.md)
- [5212. A host that reads its own return in a snapshot takes itself for dead](5212-a-snapshot-makes-a-host-think-it-is-dead.md)
- [5213. A frozen node that is restarted warns that it is frozen](5213-a-restarted-node-is-said-to-be-frozen.md)
- [5231: a job with no leader is not saved](5231-a-job-with-no-leader-is-not-saved.md)
- [5232: a doubtful save passes for a good one](5232-a-doubtful-save-passes-for-a-good-one.md)
- [5233: a stray signal ends or saves a job](5233-a-stray-signal-ends-or-saves-a-job.md)
- [5234: the audit leaves notes in the home directory](5234-the-audit-leaves-notes-in-the-home.md)
- [5251: a run with two prefixes is refused after an upgrade](5251-a-run-with-two-prefixes-is-refused-after-an-upgrade.md)
- [5252: a salvage hides a doubt](5252-a-salvage-hides-a-doubt.md)
- [5253: a refusal advises what was just tried](5253-a-refusal-advises-what-was-just-tried.md)
- [Bug 5271: two moves leave a group in one rack](5271-two-moves-leave-a-group-in-one-rack.md)
- [Bug 5272: the nodes of one machine each count all its free memory](5272-nodes-count-the-same-free-memory.md)
- [Bug 5273: a host that has read a store's worth of values takes no move](5273-spares-keep-moves-out.md)
- [Bug 5274: a full newcomer keeps a repair from a host that has room](5274-a-newcomer-makes-way-for-too-long.md)
- [5291: `isend`s that have not been received fill the store](5291-unreceived-isends-fill-the-store.md)
- [5292: a short `isend` to a new peer does not move during `plan.run`](5292-a-short-isend-to-a-new-peer-waits.md)
- [5293: kept teams slow every later one](5293-kept-teams-slow-every-later-one.md)
- [5311: a pool's end frees values that were sent elsewhere](5311-a-pools-end-frees-what-was-sent-elsewhere.md)
- [5312: pandas takes comparisons with a handle for labels](5312-pandas-takes-comparisons-for-labels.md)
- [5313: a saved text fails in older readers of its version](5313-a-saved-text-fails-in-older-readers.md)
- [5314: lazy objects at the edges of the rule](5314-lazy-objects-at-the-edges-of-the-rule.md)
- [5331: a deputy is drained or stopped with the last copy of a dead host's mail](5331-a-deputy-leaves-with-the-last-copy.md)
- [5332: a short pause strands a long send in a put that has no room](5332-a-short-pause-strands-a-long-send.md)
- [5333: a forked child ends before its mail is safe](5333-a-forked-child-ends-before-its-mail-is-safe.md)
- [5334: `dumps` with no time fails after a send](5334-dumps-with-no-time-fails-after-a-send.md)
- [Bug 5351: a team's put that fails between two tries is made again](5351-a-put-that-fails-between-two-tries.md)
- [Bug 5352: moves start a slow put again, for ever](5352-moves-start-a-slow-put-again-for-ever.md)
- [Bug 5353: a repair that a call waits for shares its links](5353-an-awaited-repair-shares-its-links.md)
- [Bug 5511: a signal while rank 0's values were pickled ended a team's writer](5511-a-signal-ends-a-teams-writer.md)
- [Bug 5512: a `write` that timed out while it took another worker's handle could not be repeated](5512-a-timeout-ends-a-teams-writer.md)
- [Bug 5513: a `write` with other values passed as a repeat](5513-other-values-pass-as-a-repeat.md)
- [Bug 5514: a tile was placed at an offset that had since changed](5514-a-tile-keeps-an-old-offset.md)
- [Bug 5515: a rank that was skipping old steps did not hear of a death](5515-skipped-steps-hear-of-no-death.md)
- [Bug 5531: `flush` returned although an append that went on had been lost](5531-a-flush-confirms-a-lost-append.md)
- [Bug 5532: a `done` that was given up left a stale state, or a loan that nothing could end](5532-a-done-that-is-given-up.md)
- [Bug 5533: appends that timed out at a full stream were added later, if threads shared the writer](5533-threads-at-a-full-stream.md)
- [Bug 5534: a signal just as a read returned left its item lent](5534-a-signal-as-a-read-returns.md)
- [Bug 5535: a checkpointed job that left a stream waited 300 s for a save that could not succeed](5535-a-job-that-leaves-a-stream-waits.md)
- [Bug 5551: a put that is given up says that there is no backup](5551-an-abandoned-put-says-there-is-no-backup.md)
- [Bug 5552: a publish with no room anywhere never ends](5552-a-publish-with-no-room-never-ends.md)
- [Bug 5553: a call gives up on a repair that overdraws](5553-a-call-gives-up-on-a-repair-that-overdraws.md)
- [Bug 5591: a put or a fetch undid a `renice`](5591-a-put-undoes-a-renice.md)
- [Bug 5592: a filter of system calls killed nodes and workers that asked for short turns](5592-a-filter-kills-for-short-turns.md)
- [Bug 5611: short puts starve a huge one](5611-short-puts-starve-a-huge-one.md)
- [Bug 5612: a container's total, less the host's pool](5612-a-containers-total-less-the-hosts-pool.md)
- [Bug 5631: the review of progress kept a waiting node awake](5631-a-review-of-progress-keeps-a-node-awake.md)
- [Bug 5771: a long put makes attempts beside one that is being pulled](5771-attempts-beside-one-that-is-pulled.md)
- [Bug 5811: shedding fills every store, and a pipeline then stands still for good](5811-shedding-fills-the-consumer.md)
- [Bug 5831: code in a save named a class that had moved](5831-stored-code-named-a-moved-class.md)
- [Bug 5851: a host in a line was asked for a stripe that it had yet to offer](5851-a-stripe-is-asked-for-before-it-is-on-offer.md)
- [Bug 5871: a split vote made an election outlast its 3 s](5871-a-split-vote.md)
- [5891: a node's stall at a call's deadline hid why the call had waited](5891-a-stall-hides-the-cause.md)
- [5892: a dead voter's last answer let a stop beside its death stop the log](5892-a-dead-voters-last-answer.md)
- [Bug 5911: a rank that was expelled in a plan's run raised `Refused`, and blamed another rank](5911-an-expelled-rank-blames-another.md)
- [Bug 5941: a reader of a step waits for a silent host, though the backup has its tiles](5941-a-step-waits-for-a-silent-owner.md) **Open.**
- [Bug 6001: among over 64 hosts, one late answer switches safe mail off](6001-one-late-answer-switches-safe-mail-off.md)
- [Bug 6002: with no fault, puts keep both copies in one rack](6002-puts-stay-in-one-rack-beside-full-ones.md)
- [Bug 6003: mail is given to a deputy that is known to be slow](6003-mail-goes-to-a-slow-deputy.md) **Open.**
- [Bug 6004: `dumps` does not wait for mail during an election](6004-dumps-does-not-wait-during-an-election.md)
- [Bug 6021: a confirmed save of many cursors can never be loaded](6021-a-save-of-many-cursors-never-loads.md)
- [Bug 6022: writers that open at once stop the log for good](6022-writers-that-open-at-once-stop-the-log.md)
- [Bug 6023: new cursors on a long stream stall every host](6023-new-cursors-on-a-long-stream.md)
- [Bug 6024: beside long streams, a salvage takes live hosts for silent](6024-a-salvage-takes-live-hosts-for-silent.md)
- [Bug 6025: slow plots end a writer that drops](6025-slow-plots-end-a-dropping-writer.md) **Open.**
- [Bug 6026: removing a long stream stops its host](6026-removing-a-long-stream-stops-its-host.md) **Open.**
- [Bug 6027: `status` leaves out streams in silence](6027-status-leaves-out-streams.md)
- [Bug 6028: an awaited item's body fails for good after a short pause](6028-an-awaited-body-fails-for-good.md)
- [Bug 6029: a rank's death leaves a model with a plan and a writer hanging](6029-a-death-leaves-a-plan-and-a-writer-hanging.md)
- [Bug 6030: opening one of a team's two writers again hangs every rank](6030-reopening-one-of-two-writers-hangs.md)
- [Bug 6041: small values get no backup, because a large one is in their group](6041-small-values-beside-a-large-one.md)
- [Bug 6042: each sender gets one long message past a full mailbox](6042-each-sender-passes-a-full-mailbox.md)
- [Bug 6043: small values take ten times the store](6043-small-values-take-ten-times-the-store.md) **Open.**
- [Bug 6044: one backup keeps a put out of a cluster that is all but empty](6044-one-backup-keeps-a-put-out.md)
- [Bug 6045: full stores are not repaired, beside free memory](6045-repairs-stop-at-a-quarter.md)
- [Bug 6046: a large host's put never asks the other large host](6046-a-large-host-never-finds-the-other.md)
- [Bug 6047: mail for a paused host takes twice its bound](6047-mail-for-a-paused-host-takes-twice-its-bound.md)
- [Bug 6048: `seal` ignores its timeout, and blames the backup](6048-seal-ignores-its-timeout.md) **Open.**
- [Bug 6049: a node's tables keep their peak](6049-a-nodes-tables-keep-their-peak.md) **Open.**
- [Bug 6050: fetches that wait for their turn take gigabytes outside the store](6050-waiting-fetches-take-gigabytes.md) **Open.**
- [Bug 6051: a long message fails behind others that are moving](6051-a-long-message-fails-behind-others.md)
- [Bug 6052: a fetch fails in a moving line because it is larger than those ahead](6052-a-larger-fetch-fails-behind-others.md) **Open.**
- [Bug 6061: Fortran reads a step's field transposed](6061-fortran-reads-a-field-transposed.md)
- [Bug 6062: many awaited appends stall their event loop](6062-many-awaited-appends-stall-the-loop.md)
- [Bug 6063: the transpose of a component stores another component](6063-a-transposed-component.md)
- [Bug 6064: closing a writer in a signal's handler hangs](6064-closing-a-writer-in-a-handler-hangs.md)
- [Bug 6065: `done` returns without storing its state](6065-done-returns-without-storing-its-state.md)
- [Bug 6066: one of a step's values hides the others from C and Fortran](6066-one-value-hides-a-steps-others.md) **Open.**
- [Bug 6067: an item that is done keeps the values that were dropped](6067-a-done-item-keeps-its-values.md) **Open.**
- [Bug 6068: a step's field expires in a pool's queue](6068-a-field-expires-in-a-queue.md)
- [Bug 6069: a forked child hangs as it leaves a writer's block](6069-a-forked-child-hangs-in-a-writer.md)
- [Bug 6070: a repeated `write` is refused once its values were printed](6070-a-repeated-write-is-refused.md)
- [Bug 6071: a set of cursors refuses a team's writer](6071-a-set-of-cursors-is-refused.md)
- [Bug 6072: a text that Fortran writes beside a step's fields is cut at a zero](6072-a-steps-text-is-cut-at-a-zero.md)
- [Bug 6073: threads that write a step's tiles end the writer](6073-threads-that-write-tiles-end-the-writer.md)
- [Bug 6074: a rank that ends just after joining gives the others `Refused`](6074-a-rank-that-ends-after-joining.md)
- [Bug 6076: sending a step's field ignores its timeout](6076-sending-a-field-ignores-its-timeout.md) **Open.**
- [Bug 6077: a lone rank's failed step leaves a silent gap](6077-a-lone-ranks-failed-step-leaves-a-gap.md)
- [Bug 6078: an interrupted plot loses the newest item](6078-an-interrupted-plot-loses-the-newest-item.md)
- [6081: a job starts with no room for its save](6081-a-job-starts-with-no-room-for-its-save.md)
- [Bug 6082: going on from a salvage brings back unpublished names](6082-a-salvage-brings-back-names.md)
- [Bug 6083: an orderly stop is reported as a loss](6083-an-orderly-stop-is-reported-as-a-loss.md)
- [Bug 6085: a frozen node's salvage takes a live run back](6085-a-frozen-nodes-salvage-takes-names-back.md)
- [6101: a crash is saved for its exit code](6101-a-crash-is-saved-for-its-exit-code.md)
- [6102: one signal reaches the model twice](6102-one-signal-reaches-the-model-twice.md)
- [6103: a script dies, and the nodes stop under its model](6103-a-script-dies-and-the-nodes-stop-under-its-model.md)
- [Bug 6104: another item with the same step is confirmed and lost](6104-another-item-with-the-same-step.md)
- [Bug 6106: tiles and values that only other ranks give vanish](6106-other-ranks-keys-vanish.md)
- [6107: `MPIEXEC_TIMEOUT` kills the nodes](6107-mpiexec-timeout-kills-the-nodes.md)
- [Bug 6109: a stopped job leaves a silent gap in its output](6109-a-stopped-job-leaves-a-gap.md)
- [Bug 6110: a dataset that another library reads lazily is stored as a path](6110-a-dataset-is-stored-as-a-path.md)
- [Bug 6111: a Dask array with query planning can't be put](6111-dask-with-query-planning.md) **Open.**
- [6112: hosts after a colon are dropped](6112-hosts-after-a-colon-are-dropped.md)
- [6121: a cancelled job waits for its dead reader](6121-a-cancelled-job-waits-for-its-dead-reader.md)
- [Bug 6122: `resume` drops steps that the stream never had](6122-resume-drops-steps-that-the-stream-never-had.md)
- [6124: a job on two hosts is not saved in time after it loses one](6124-a-job-on-two-hosts-is-not-saved-in-time.md)
- [6125: a cancelled job waits for its command, and is not saved](6125-a-cancelled-job-waits-for-its-command.md)
- [Bug 6126: the guide's work queue discards sound work](6126-the-guides-queue-discards-work.md)
- [6127: a host that falls silent holds up the last save](6127-a-silent-host-holds-up-the-last-save.md)
- [Bug 6141: a node keeps memory for every worker that has closed](6141-a-node-keeps-memory-for-closed-workers.md) **Open.**
- [Bug 6142: a put fails behind others' fetches from its host](6142-a-put-fails-behind-fetches.md)
- [Bug 6145: after 65,536 named senders, `recv` can't get a message that it has](6145-a-name-is-forgotten-with-its-message-unread.md)
- [Bug 6146: a repair waits behind ordinary fetches, and a later death loses the value](6146-a-repair-waits-behind-fetches.md)
- [Bug 6147: workers take a node's last open files](6147-workers-take-a-nodes-last-files.md) **Open.**
- [Bug 6148: later long messages keep out the oldest, and `recv` fails for good](6148-later-bodies-keep-out-the-oldest.md)
- [Bug 6150: a host behind a long queue is expelled](6150-a-host-behind-a-long-queue-is-expelled.md) **Open.**
- [Bug 6161: a rack that is cut off confirms puts, which die with it](6161-a-cut-off-rack-confirms-puts.md)
- [Bug 6162: `dumps` and `close` return before messages that a cut then loses](6162-close-returns-before-mail-that-a-cut-loses.md)
- [Bug 6163: puts and publishes fail behind other workers' short messages](6163-calls-fail-behind-short-messages.md) **Open.**
- [Bug 6164: a stop loses last copies, beside a host that is drained and empty](6164-a-stop-gives-up-beside-a-drained-host.md)
- [Bug 6165: a salvage of names in doubt loads with no word](6165-a-salvage-in-doubt-loads-in-silence.md)
- [6166: a lock that holds on one host lets a job start before a save](6166-a-lock-that-holds-on-one-host.md)
- [Bug 6168: a death just after a stop begins stops the log, and the stop then loses values](6168-a-stop-gives-up-while-the-log-is-down.md)
- [Bug 6169: a producer fills seven eighths of every store, and its consumer can never put a result](6169-shedding-wedges-a-late-consumer.md)
- [Bug 6170: a stream that has lost its last cursor drops confirmed items](6170-a-stream-with-no-cursor-drops-its-items.md)
- [Bug 6171: SciPy's `Normal` comes back as the standard normal](6171-a-normal-becomes-standard.md)
- [Bug 6172: a writer's next step takes the room of the one before](6172-a-writers-next-step-takes-its-room.md) **Open.**
- [Bug 6173: the read of a small item waits for a whole repair](6173-a-read-waits-for-a-whole-repair.md) **Open.**
- [Bug 6174: a team waits for a node whose process has ended](6174-a-team-waits-for-an-ended-node.md) **Open.**
- [Bug 6176: a damaged spilled copy still counts 10 s later](6176-a-damaged-spill-still-counts.md)
- [Bug 6177: a loaded ticket is open again after two deaths](6177-a-loaded-ticket-is-open-again.md) **Open.**
- [Bug 6181: a limit on memory above a container is missed](6181-a-limit-above-a-container.md)
- [6182: a host under two names stops the job](6182-a-host-under-two-names.md)
- [Bug 6201: safe messages are dropped while their deputy is forwarding them](6201-forwards-are-dropped-while-they-arrive.md)
- [Bug 6202: a lookup never ends while its name is published again and again](6202-a-lookup-never-ends.md)
- [Bug 6203: a stop gives up on a sent put whose bytes are moving](6203-a-stop-gives-up-on-a-moving-put.md)
- [Bug 6204: `fetch_async` never carries a small value](6204-fetch-async-carries-nothing.md) **Open.**
- [Bug 6205: a stop fails a sent put whose backup leaves](6205-a-stop-fails-a-sent-put.md)
- [Bug 6221: awaited sends to an id time out beside many that wait for names](6221-sends-to-ids-behind-sends-to-names.md) **Open.**
- [Bug 6222: with no leader, an awaited send to an id waits for one to a name](6222-with-no-leader-a-send-to-an-id-waits.md) **Open.**
- [Bug 6223: a `map` with a buffer loses the handles that it was given](6223-a-buffered-map-loses-its-handles.md) **Open.**
- [Bug 6224: an executor that breaks hangs, once a handle has passed through it](6224-a-broken-executor-hangs.md)
- [Bug 6225: after `shutdown(wait=False)`, an executor's later children get a dropped handle](6225-initargs-after-a-shutdown.md)
- [Bug 6226: a killed Dask worker leaves the arguments that were on their way to it](6226-a-killed-dask-worker-leaves-arguments.md) **Open.**
- [Bug 6241: the drain of a host with a failed disk never ends](6241-a-drain-beside-a-failed-disk.md)
- [Bug 6242: the stop of a host with a failed disk loses its sound values too](6242-a-stop-beside-a-failed-disk.md)
- [Bug 6243: a salvage waits 5 s for each value on a hung disk](6243-a-salvage-waits-on-a-hung-disk.md)
- [6244: a hung sync keeps other hosts from saving the job](6244-a-hung-sync-keeps-other-hosts-from-saving.md) **Open.**
- [Bug 6245: a thousand saves in one directory can't be loaded](6245-a-thousand-prefixes-cannot-be-loaded.md)
- [Bug 6246: a spill disk that spoils every copy is never given up](6246-a-disk-that-spoils-every-copy.md)
- [Bug 6247: a replaced writer's `close` reports success](6247-a-replaced-writers-close-reports-success.md)
- [Bug 6248: a few hung blocks keep a disk's sound copies from other hosts](6248-hung-blocks-keep-sound-copies-from-others.md) **Open.**
- [Bug 6249: the scrub finds only four damaged copies a second](6249-a-wiped-disk-of-small-copies.md)
- [Bug 6250: a dead spill disk still counts while its host has memory free](6250-a-dead-disk-beside-free-memory.md)
- [Bug 6261: a dead host's offers hold up every other sender's long messages](6261-a-dead-hosts-offers-hold-up-other-senders.md)
- [Bug 6262: senders on the receiver's own host starve all others](6262-local-senders-starve-other-hosts.md)
- [Bug 6263: closing a `LocalCluster` that has joined a full cluster never ends](6263-closing-a-joined-cluster-hangs.md)
- [Bug 6264: one long message from each worker can deadlock a gather](6264-one-long-message-each-deadlocks-a-gather.md)
- [Bug 6265: small values that have their backups again can't be published, beside a large one](6265-tickets-wait-beside-a-large-value.md) **Open.**
- [Bug 6266: `hosts` names a backup that can never have the value](6266-hosts-names-a-keeper-that-is-too-small.md)
- [Bug 6267: `close` says nothing of mail that was lost just before it](6267-close-is-silent-after-its-node-has-gone.md)
- [Bug 6268: shedding still stops a consumer that sends its result](6268-shedding-keeps-a-long-message-out.md)
- [6271: a batch script's own alarm sets the job's work aside](6271-a-batch-scripts-own-alarm-sets-the-work-aside.md)
- [6272: a plot that outlives the model costs its last checkpoint](6272-a-plot-that-outlives-the-model-costs-its-last-checkpoint.md)
- [6273: an early save fails the model's own save](6273-an-early-save-fails-the-models-own-save.md)
- [Bug 6274: an item that does not fit stops an asyncio reader for good](6274-an-item-that-does-not-fit-stops-a-reader.md)
- [Bug 6275: a cancelled append with a used step stops its writer for good](6275-a-cancelled-append-stops-its-writer.md)
- [6276: an idle plot with a handler holds a job for 300 s](6276-an-idle-plot-with-a-handler-holds-a-job.md)
- [6277: the launcher kills a warned model's `tee`](6277-the-launcher-kills-a-warned-models-tee.md)
- [Bug 6278: a failed run throws away steps that every rank wrote](6278-a-failed-run-throws-away-written-steps.md)
- [6279: a job with a survivor is never salvaged](6279-a-job-with-a-survivor-is-never-salvaged.md)
- [Bug 6281: a team hangs on an empty stream that was once full](6281-a-team-hangs-on-a-stream-that-was-once-full.md)
- [Bug 6282: a `publish` with a short timeout never succeeds](6282-a-publish-with-a-short-timeout-never-succeeds.md)
- [Bug 6283: an unchanged object can be refused as a repeat](6283-an-unchanged-object-is-refused-as-a-repeat.md)
- [Bug 6284: a checkpoint gets ahead of a step that is still moving](6284-a-checkpoint-passes-a-step-that-is-moving.md)
- [Bug 6285: a team's open writer holds its last step](6285-an-open-writer-holds-its-last-step.md)
- [Bug 6286: an archiver that ends throws away the model's last save](6286-an-archivers-end-costs-the-last-save.md)
- [Bug 6287: a long message that waits for room keeps its host's other long messages out](6287-a-body-with-no-room-holds-up-its-hosts-others.md) **Open.**
- [Bug 6288: the launcher kills a filter just as it finishes the model's output](6288-a-filter-is-killed-as-it-finishes.md)
- [6301: the supervisor's handler enters itself](6301-the-supervisors-handler-enters-itself.md)
- [6302: a suspended launcher takes a made-up signal](6302-a-suspended-launcher-takes-a-made-up-signal.md)
- [Bug 6303: a job with no log, whose command is stuck, is never salvaged](6303-a-stuck-job-with-no-log.md) **Open.**
- [Bug 6321: a salvage before the recovery hides the same doubt](6321-a-salvage-before-the-recovery-hides-the-doubt.md)
- [Bug 6322: an item costs the square of its readers](6322-an-item-costs-the-square-of-its-readers.md)
- [Bug 6341: shedding still stops a late consumer, in a job with no memory to spare](6341-shedding-with-no-memory-to-spare.md) **Open.**
- [Bug 6342: a put stays in one rack just as a host of another joins](6342-a-put-stays-in-one-rack-as-another-joins.md)
- [Bug 6351: the simulator's judge blames a drop for a death that nobody could know of](6351-a-drop-is-blamed-for-a-death.md)
- [Bug 6371: a tile inside another rank's object vanishes](6371-a-tile-inside-another-ranks-object.md) **Open.**
- [Bug 6372: a salvage misses a last `unpublish`, and has no doubt](6372-a-salvage-misses-a-last-removal.md) **Open.**
- [Bug 6373: a salvage waits 5 s for each last copy on a hung disk](6373-last-copies-on-a-hung-disk.md) **Open.**
- [Bug 6374: a rank that has written on a silent host looks late](6374-a-rank-on-a-silent-host-looks-late.md) **Open.**
- [Bug 6381: long messages that wait fill their senders' own store](6381-waiting-bodies-fill-their-senders-store.md) **Open.**
- [Bug 6431: puts wait for a group that nobody asks for](6431-puts-wait-for-a-group-that-nobody-asks-for.md)
- [Bug 6433: a put waits a second before backups move](6433-a-put-waits-a-second-before-backups-move.md)
- [Bug 6434: an expelled putter brings in whole runs of pages](6434-an-expelled-putter-brings-in-whole-runs.md)
- [Bug 6451: a fetch that overtakes its push asks two sources](6451-a-fetch-that-overtakes-its-push-asks-two-sources.md)
- [Bug 6461: unread receipts keep the room of freed arrays](6461-unread-receipts-keep-freed-room.md)
- [Bug 6462: a lent array keeps its room until a late receipt](6462-a-lent-array-keeps-its-room-until-a-late-receipt.md)
- [Bug 6463: a slow backup keeps a long put from one that has found room](6463-a-slow-backup-keeps-a-long-put-from-one-that-found-room.md)
- [Bug 6464: values that a full backup refuses cross the link twice](6464-refused-values-cross-a-link-twice.md)
- [Bug 6471: a bound worker gives its turn to a busy thread](6471-a-bound-worker-gives-its-turn-to-a-busy-thread.md)
- [Bug 6472: the audit excuses any `close` that raises near a fault](6472-the-audit-excuses-any-close-near-a-fault.md)
