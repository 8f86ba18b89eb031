---
topic: Knowing that it works
summary: "A page for each that reviews of the code have found, and what the fixes cost."
---

# The numbered bugs

Reviews of f7ed91f found the first 111. The rest were found in mending those, by testers or by the audit, and their numbers have gaps.
Each page says how the bug showed, its cause, the fix, its cost and its test. [The list of known issues](../../docs/reference/known-issues.md) describes what is open.
A page ends where its bug stood before [the log and the client's rules](../README.md). The state here is the present one.

| bug | what went wrong | state |
| --- | --- | --- |
| [1](../bugs/001-dropped-keeper.md) | One pause and one death lost a value whose backup was alive | fixed |
| [2](../bugs/002-starved-repairs.md) | Ordinary load kept repairs from running on hosts that had room | fixed |
| [3](../bugs/003-step-from-a-later-view.md) | One host's death aborted a second, healthy node | fixed |
| [4](../bugs/004-replaced-node-wakes.md) | A replaced node that woke had its live successor declared dead | fixed |
| [5](../bugs/005-silence-in-an-idle-cluster.md) | A silent keeper that nobody was talking to went unnoticed | fixed |
| [6](../bugs/006-failed-expel-strikes-later.md) | An `expel --dead` that had failed was carried out later, on hosts that were back | fixed while most voters live, and otherwise an error |
| [7](../bugs/007-cut-off-host-calls-others-dead.md) | A cut-off host offered `expel --dead` for healthy hosts, and did not refuse it | fixed |
| [8](../bugs/008-no-threads.md) | At the limit on threads, one put aborted each backup that it tried | fixed |
| [9](../bugs/009-read-errors.md) | One second of read errors destroyed sound spilled copies | fixed |
| [10](../bugs/010-cut-from-the-launcher.md) | A cut from `moorings run` ended every node | fixed |
| [11](../bugs/011-carried-value-in-flight.md) | A small value was lost on its way, though its owner and its backup lived | fixed |
| [12](../bugs/012-expulsion-undoes-a-drain.md) | An expulsion undid a drain | fixed |
| [13](../bugs/013-one-rack-for-good.md) | A short pause of one rack left both copies in the other for good | fixed |
| [14](../bugs/014-sizing-rule.md) | A cluster that was sized by the guide could not repair | fixed |
| [15](../bugs/015-hung-disk-holds-up-repairs.md) | Two values on a hung disk stopped the repair of another group | fixed |
| [16](../bugs/016-endless-pull.md) | A repair pulled the same values for ever | fixed |
| [17](../bugs/017-warning-signal.md) | A batch system's warning killed the nodes of a one-machine job | fixed |
| [18](../bugs/018-publish-loses-last-copy.md) | A failed `publish` made the last copy of a lost value unreadable | fixed |
| [19](../bugs/019-the-guides-save.md) | The guide's `save` let a paused process spoil its successor's file | fixed |
| [20](../bugs/020-node-starts-on-an-old-registry.md) | A node that started on an old or empty registry answered and voted at once | fixed |
| [21](../bugs/021-view-of-another-history.md) | A view of another history was obeyed, and saved values were wiped | fixed |
| [22](../bugs/022-restore-without-the-keepers.md) | A restore freed a checkpoint whose body was on hosts that were away | fixed |
| [23](../bugs/023-restore-and-replaced-workers.md) | A restore gave a name back to a worker that had been replaced | fixed |
| [24](../bugs/024-restore-of-many-handles.md) | A restore never succeeded with many published handles | fixed |
| [25](../bugs/025-short-rollback.md) | A rollback of under a second undid a publish, and nobody noticed | fixed |
| [26](../bugs/026-restore-brings-names-back.md) | A restore of a sound registry brought back names that had been unpublished | fixed |
| [27](../bugs/027-old-record-of-a-publish.md) | One old record that was put back freed a published object | fixed |
| [28](../bugs/028-too-many-names.md) | Past 16 MiB of names, the sweep and restore stopped | fixed |
| [29](../bugs/029-view-grows-with-restarts.md) | The view outgrew etcd after many restarts | fixed |
| [30](../bugs/030-fortran-argument-forms.md) | Fortran saved other elements than it was given | **part given up** |
| [31](../bugs/031-print-into-the-store.md) | A forked child's `print` overwrote another worker's value | fixed |
| [32](../bugs/032-closed-descriptors.md) | A child that closed its descriptors read another value's bytes | fixed |
| [33](../bugs/033-fork-at-the-nodes-limit.md) | A fork beside a node with no descriptors left expelled the worker, and spoiled the child's array | fixed |
| [34](../bugs/034-interrupted-calls.md) | Ctrl-C loses a message, frees a ticket's values, or leaves a holder | fixed |
| [35](../bugs/035-failed-load-spends-ticket.md) | An open ticket is spent by a load that never returned | fixed |
| [36](../bugs/036-small-fetch-expels.md) | Fetching a small value on a full host expelled the worker | fixed |
| [37](../bugs/037-interrupted-unpickle-expels.md) | An interrupted `pickle.loads` expels its worker | fixed |
| [38](../bugs/038-long-send-lost.md) | `send` returns, the process exits, and the message never comes | fixed |
| [39](../bugs/039-imported-class-rewritten.md) | One `recv` rewrote an imported class | fixed |
| [40](../bugs/040-class-of-the-same-name.md) | `Row(lon=-30, lat=60)` arrived with `lat=-30` | fixed |
| [41](../bugs/041-mask-ignored-through-a-handle.md) | `np.mean(handle)` included the land | fixed |
| [42](../bugs/042-mask-of-some-fields.md) | Some fields of a masked table came back with another mask | fixed |
| [43](../bugs/043-interior-transposed.md) | The interior of a Fortran array reached Fortran transposed, on some hosts | fixed |
| [44](../bugs/044-shared-dtype.md) | Renaming the fields of a private copy renamed other values' fields | fixed |
| [45](../bugs/045-xarray-scalars.md) | A checkpoint had day 2 with day 1's field | fixed |
| [46](../bugs/046-masked-times.md) | A masked array of times was saved, but could not be fetched | fixed |
| [47](../bugs/047-result-zeroed-first.md) | In C, asking for `&m.tag` into `m` took any message | fixed |
| [48](../bugs/048-recv-many-misplaced-error.md) | `recv_many` hands its error to another receiver | fixed |
| [49](../bugs/049-abandoned-connect.md) | A `connect` that had timed out took the name later | fixed |
| [50](../bugs/050-name-during-a-cut.md) | During a cut, messages went to a name's replaced holder | fixed |
| [51](../bugs/051-late-message-and-names.md) | `recv(sender=name)` gave a replaced worker's late message | fixed |
| [52](../bugs/052-recv-misses-next-holder.md) | A waiting `recv(sender=name)` missed the name's next holder | fixed |
| [53](../bugs/053-workers-leaves-out-a-host.md) | `workers()` left out the live workers of a paused host | fixed |
| [54](../bugs/054-a-lost-checkpoint-was-not-counted.md) | `status`, `ls` and the metrics did not count a lost or unavailable checkpoint | a narrower contract |
| [55](../bugs/055-dask-and-the-users-worker.md) | Closing a worker freed a queued Dask task's argument | fixed |
| [56](../bugs/056-dask-in-threads.md) | With Dask in threads, dropping your handle dropped Dask's | a limit |
| [57](../bugs/057-dask-datasets.md) | A Dask dataset's second reader got `HandleExpired` | fixed |
| [58](../bugs/058-handle-in-an-inner-pickle.md) | A container did not hold a handle that `__getstate__` pickled | part refused, part a narrower contract |
| [59](../bugs/059-stranded-worker-keeps-its-handles.md) | An expelled, stranded worker's handles worked for 29 s more | fixed |
| [60](../bugs/060-a-childs-sealed-draft.md) | A forked child's copy of a sealed draft's array had other numbers | fixed |
| [61](../bugs/061-registered-buffers.md) | Io_uring wrote to a draft after `seal`, so its two copies differed | fixed |
| [62](../bugs/062-check-runs-another-users-code.md) | `moorings check` ran another user's code | fixed |
| [63](../bugs/063-chmod-of-any-path.md) | Another user could make a starting node `chmod` any path | fixed |
| [64](../bugs/064-polling-stats.md) | Polling `stats()` froze a node until it was expelled | fixed |
| [65](../bugs/065-many-carried-handles.md) | One message of 100,000 carried handles froze its receiver's node | fixed |
| [66](../bugs/066-all-to-all.md) | An all-to-all of small values froze the receiving node | fixed |
| [67](../bugs/067-workers-leaving-together.md) | A thousand workers that left together got their host expelled | fixed |
| [68](../bugs/068-waiting-puts.md) | 25,000 puts that waited on a full host got it expelled | fixed |
| [69](../bugs/069-waiting-ticket-calls.md) | Ticket calls that had waited for a paused host froze the owner | fixed |
| [70](../bugs/070-saving-many-carried-handles.md) | A `dumps` of 500,000 carried handles froze the node | fixed |
| [71](../bugs/071-long-inventories.md) | After a short pause, a long inventory aborted each keeper in turn | fixed |
| [72](../bugs/072-unread-log.md) | An unread standard error froze the node until it was expelled | fixed |
| [73](../bugs/073-abort-at-exit.md) | A program that ends normally dies of SIGABRT | fixed |
| [74](../bugs/074-forks-beside-threads.md) | A child that was forked beside other threads hung | fixed |
| [75](../bugs/075-body-larger-than-the-store.md) | A body that was larger than its receiver's store stopped all its mail, with no error | fixed |
| [76](../bugs/076-long-messages-deadlock.md) | Long messages to a full host deadlocked | fixed |
| [77](../bugs/077-long-frame-on-a-slow-link.md) | A message that needed over 2 s to cross was started again for ever | fixed |
| [78](../bugs/078-path-that-loses-large-packets.md) | A path that lost only large packets stopped messages for good | fixed |
| [79](../bugs/079-thin-part-of-a-spilled-array.md) | A face of a large spilled array never arrived | fixed |
| [80](../bugs/080-hung-disk-keeps-the-room.md) | On a full host, a hung disk blocked the fetch from the healthy keeper | fixed |
| [81](../bugs/081-pickle-in-another-cluster.md) | `Pool.map` hangs if `MOORINGS_NODE` names another cluster | fixed |
| [82](../bugs/082-callback-waits-for-future.md) | A callback that waits for a future hangs all the worker's futures | fixed |
| [83](../bugs/083-negative-timeout-in-c.md) | In C, a deadline that had just passed waited for ever | fixed |
| [84](../bugs/084-ignored-sigchld.md) | `moorings run` hung if its starter ignored `SIGCHLD` | fixed |
| [85](../bugs/085-launcher-without-threads.md) | One failed start of a thread deafened the launcher | fixed |
| [86](../bugs/086-early-messages-block-their-view.md) | A burst of messages kept a node from the view that they waited for | fixed |
| [87](../bugs/087-throttled-on-a-drained-link.md) | Senders stayed throttled on a link that had drained | fixed |
| [88](../bugs/088-rejoining-behind-a-detour.md) | A host behind a detour could not join again after a long pause | fixed |
| [89](../bugs/089-a-third-runs-out-of-files.md) | A host that forwarded for others ran out of open files | fixed |
| [90](../bugs/090-long-lists.md) | A long `ls` took 800 MB of a node, failed, and blamed versions or a healthy host | fixed |
| [91](../bugs/091-valgrind.md) | `moorings_connect` crashed under valgrind | fixed |
| [92](../bugs/092-fragmented-addresses.md) | A nearly empty store refused a large value for good | fixed |
| [93](../bugs/093-a-fork-stops-freeing.md) | After one fork, nothing that a worker put or fetched was freed | fixed |
| [94](../bugs/094-a-killed-nodes-memory.md) | A killed node's whole store stayed beside a paused worker or a forked child | **part given up** |
| [95](../bugs/095-many-arrays.md) | An expelled worker with over 8,191 arrays kept a fetch's room | fixed |
| [96](../bugs/096-node-dies-in-ticket-call.md) | A node that dies in `dumps` or `loads` leaves a ticket for good | a limit |
| [97](../bugs/097-failed-pickle-leaks.md) | A plain `pickle.dumps` that fails keeps its values for good | a limit |
| [98](../bugs/098-cancelled-hand-over-leaks.md) | A cancelled call with another worker's handle leaks the value | fixed |
| [99](../bugs/099-room-after-a-fork-or-a-close.md) | A freed value's memory stayed after a fork during `put_async`, or a `close` during `fetch_async` | fixed |
| [100](../bugs/100-mpi-gather-leak.md) | One bad part of an MPI `gather` leaked the later parts | fixed |
| [101](../bugs/101-reused-unpickler.md) | An interrupted `Unpickler` makes its earlier loads' tickets again | fixed |
| [102](../bugs/102-late-answers.md) | With a long `--expel-after`, a fetch that timed out kept its room for minutes | fixed |
| [103](../bugs/103-large-put-starved.md) | A large put raised `StoreFull` while smaller puts, backups and fetches took the room | fixed |
| [104](../bugs/104-put-behind-a-long-fetch.md) | On a spilling host, a put raised `StoreFull` while one large fetch arrived | fixed |
| [105](../bugs/105-bodies-for-a-paused-host.md) | Long bodies for a paused host filled the sender's store | fixed |
| [106](../bugs/106-waiting-threads-take-the-gil.md) | A put fails while another thread holds the GIL, and idle threads stall the process | fixed |
| [107](../bugs/107-refused-drain.md) | A refused `drain` left its host unable to put | fixed |
| [108](../bugs/108-most-hosts-dead.md) | When most hosts died, nobody was expelled and nothing was freed | fixed |
| [109](../bugs/109-pause-of-over-30-seconds.md) | Handles still worked after a pause of 31.8 s | fixed |
| [110](../bugs/110-time-namespaces.md) | A worker in a time namespace connected, but could never put | fixed |
| [111](../bugs/111-benchmarks-gate.md) | The benchmark's memory gate blamed the store for a late worker | fixed |
| [137](../bugs/137-sender-that-cannot-learn-of-a-take-over.md) | A sender that can't learn of a take-over still reached the old holder | fixed |
| [140](../bugs/140-names-on-an-old-registry.md) | On an emptied registry a live worker's name was "gone", and was given to another | fixed |
| [150](../bugs/150-reused-descriptor-numbers.md) | A worker whose descriptors were closed harmed whatever took their numbers | fixed |
| [155](../bugs/155-sixty-nodes-on-four-cores-congest.md) | Sixty nodes that were restarted together on four cores kept each other busy | **partly open** |
| [165](../bugs/165-enclosures-fill-a-full-node.md) | Small values that were sent to a full host took its node far past `--memory` | fixed |
| [166](../bugs/166-enclosure-takes-a-pulls-room.md) | A value that was sent twice to a full host stopped its first sender's mail for good | fixed |
| [170](../bugs/170-repairs-move-in-a-herd.md) | Repairs that each had room kept choosing the same host | fixed |
| [180](../bugs/180-closed-in-dumps.md) | Closing a worker in the middle of `dumps` leaves a ticket for good | fixed |
| [185](../bugs/185-handles-in-dtype-metadata.md) | An array with a handle in its dtype's metadata was saved, but soon could not be fetched | fixed |
| [200](../bugs/200-late-retirement.md) | After a drain was undone, a late step wiped a group that had new values | fixed |
| [201](../bugs/201-replaced-worker-is-never-told.md) | A replaced worker was never told, if its successor's node went first | fixed |
| [202](../bugs/202-signal-in-the-wrapper-of-dumps.md) | A signal in the wrapper of `dumps` left a ticket for good | fixed |
| [203](../bugs/203-half-arrived-message.md) | A message that had half arrived stopped every fetch on a nearly full host | fixed |
| [220](../bugs/220-dask-dataset-of-a-result.md) | A Dask dataset did not hold another task's result | fixed |
| [221](../bugs/221-dask-array-of-handles.md) | An array of handles held nothing on its way through Dask | fixed |
| [222](../bugs/222-c-load-spends-ticket.md) | A load that failed in C or Fortran spent its ticket | fixed |
| [223](../bugs/223-flush-hides-a-loss.md) | A flush confirmed a lost message, because another flush had been told of the loss | fixed |
| [224](../bugs/224-aio-recv-many-interrupted.md) | An interrupted asyncio `recv_many` lost the earlier messages of its batch | fixed |
| [225](../bugs/225-handler-not-recognised.md) | A handler that changed its arguments made `recv` discard a message | fixed |
| [226](../bugs/226-send-swallows-a-signal.md) | `send` swallowed the exception of a signal's handler | fixed |
| [227](../bugs/227-mpi-bad-message-leaks.md) | An MPI message that could not be read kept its values | fixed |
| [228](../bugs/228-second-pickling-leaks.md) | A message that was pickled twice left a ticket for good | part fixed, part refused |
| [229](../bugs/229-notebook-class-refilled.md) | Receiving an instance of a notebook's class changed what older ones computed | fixed |
| [230](../bugs/230-pool-results-die-with-another-worker.md) | Closing an unrelated worker freed a process pool's results | fixed |
| [231](../bugs/231-xarray-backward-slices.md) | An empty backward slice of a stored xarray gave the whole axis | fixed |
| [232](../bugs/232-pickled-arrays-change.md) | Arrays that are pickled lost their byte order or their hard mask | fixed |
| [233](../bugs/233-dask-failed-scatter.md) | A Dask `scatter` that failed left a ticket for good | fixed |
| [234](../bugs/234-signal-in-the-tail-of-recv.md) | A signal near the end of `recv` lost the message | fixed |
| [235](../bugs/235-aio-sends-overtake.md) | An asyncio send by id overtook an earlier one by name | fixed |
| [236](../bugs/236-ctrl-c-in-plain-pickle-loads.md) | A signal late in a plain `pickle.loads` spent its tickets | fixed |
| [237](../bugs/237-signal-in-the-tail-of-send.md) | A signal near the end of `send` was raised though the message had gone | fixed |
| [238](../bugs/238-notebook-class-that-uses-a-worker.md) | A notebook's class that used a worker was taken for a later one | fixed |
| [239](../bugs/239-two-needless-errors.md) | A path that is not UTF-8, or `-fno-automatic`, made puts fail | fixed |
| [240](../bugs/240-restore-after-a-pause-unfences-a-worker.md) | A restore gave a name back to a worker that was replaced while its host was paused | fixed while most voters live, and otherwise an error |
| [241](../bugs/241-replaced-keeper-brings-back-a-name.md) | A restore brought back an unpublished name from a keeper that had been replaced | fixed |
| [242](../bugs/242-restore-frees-a-republished-checkpoint.md) | A restore freed a checkpoint that had been unpublished and published anew | fixed while most voters live, and otherwise an error |
| [243](../bugs/243-three-copies-confirmed-with-two.md) | With `--copies 3`, a put returned with two copies | fixed |
| [244](../bugs/244-restore-names-a-waiting-connect.md) | A restore gave a live worker's name to a `connect` that was waiting for it | fixed |
| [245](../bugs/245-claim-numbers-need-the-clock.md) | After a clock step and a restore, `recv` kept to a replaced sender | fixed |
| [246](../bugs/246-lost-moment-of-an-unpublish.md) | A rollback of just an `unpublish` brought the name back, and nobody stalled | fixed |
| [247](../bugs/247-annals-lost-with-the-registry.md) | Keepers that were away through 300 views and a restore could never return | fixed |
| [248](../bugs/248-sound-restore-unfences-a-worker.md) | A restore of a sound registry gave a name back to a worker that was replaced while it ran | fixed |
| [249](../bugs/249-paused-restore-goes-on.md) | A restore that was paused went on with its old plan | fixed |
| [250](../bugs/250-old-edition-ends-before-the-new-is-confirmed.md) | A sweep freed the old edition though the new one was never confirmed | fixed |
| [251](../bugs/251-lookup-straddles-a-restore.md) | A lookup that straddled a restore called a name unknown | fixed |
| [252](../bugs/252-expelled-publisher-is-refused.md) | An expelled publisher was told that its name had been taken | fixed |
| [253](../bugs/253-left-out-host-keeps-a-name.md) | A restore left a name with a worker of the host that it left out | fixed |
| [260](../bugs/260-rdma-registrations-outlive-their-pages.md) | An RDMA registration could outlive its pages | fixed |
| [261](../bugs/261-fork-at-the-limit-on-mappings.md) | A fork at the limit on mappings aborted its parent | fixed |
| [270](../bugs/270-newcomers-old-spilled-copy.md) | A newcomer's old, damaged copy replaced the last good one | fixed |
| [271](../bugs/271-mended-copy-given-up.md) | With three copies, a value was called lost though one had been mended | fixed |
| [275](../bugs/275-dask-scheduler-never-reconnects.md) | Dask's scheduler held no result once its node had restarted | fixed |
| [280](../bugs/280-failed-disk-beside-an-absent-keeper.md) | Beside an absent keeper, a failed disk still kept a group from its backup | fixed |
| [281](../bugs/281-status-hides-a-value-without-bytes.md) | `status` counted no loss where a keeper had only a value's record | fixed |
| [282](../bugs/282-a-few-pages-too-large.md) | A parcel that outgrew a store by a few pages stopped its sender's mail | fixed |
| [285](../bugs/285-recv-discards-a-body-that-waited.md) | `recv` discarded a message whose own code had waited in vain | fixed |
| [290](../bugs/290-two-silent-hosts-hold-up-names.md) | Two silent hosts hold up calls about names that they never kept | fixed while most voters live, and otherwise an error |
| [298](../bugs/298-fork-after-the-nodes-death.md) | A fork stopped a worker from freeing its dead node's memory | fixed |
| [300](../bugs/300-suspension-after-a-cut.md) | A suspension ended a host that had lost the registry for less than 30 s | fixed |
| [301](../bugs/301-healed-cut-holds-back-detours.md) | A cut that had healed held back the detours round the next | fixed |
| [305](../bugs/305-unpublish-without-its-keepers.md) | A restore brought back a name that was unpublished while its keepers were away | fixed while most voters live, and otherwise an error |
| [306](../bugs/306-restore-forgets-a-lost-name.md) | After a restore, a name whose object was lost is called unknown | fixed |
| [307](../bugs/307-connect-straddles-a-restore.md) | A `connect` that straddled a restore returned without its name | fixed |
| [308](../bugs/308-two-take-overs-replace-each-other.md) | Two take-overs beside a slow registry left the name with neither | fixed |
| [309](../bugs/309-restore-without-a-successors-host.md) | A restore of a sound registry without a successor's host gave the name back to the old worker | fixed |
| [310](../bugs/310-a-task-is-not-told-of-its-loss.md) | A task's flush confirmed a lost message, because another task had flushed first | fixed |
| [311](../bugs/311-two-drains-of-one-host.md) | Of two drains of one host, one could wait for ever | fixed |
| [312](../bugs/312-restore-returns-before-the-annals.md) | A restore returned before the annals were back | fixed |
| [315](../bugs/315-python-runs-out-of-tracing.md) | On Python 3.13, a process could load only eight million plain pickles | fixed |
| [317](../bugs/317-interrupted-after-an-inner-pickle.md) | An interrupted `pickle.loads` spent the tickets of the pickles inside it | part fixed, part a narrower contract |
| [319](../bugs/319-a-profiler-in-c.md) | Under `line_profiler` 4, `pickle.loads` of a handle raised `TypeError` | fixed |
| [321](../bugs/321-functools-caches-do-not-travel.md) | A notebook's cached function did not travel with its definition | fixed |
| [323](../bugs/323-dask-worker-dies-in-run.md) | A Dask worker that dies as it answers `run` left a ticket | fixed |
| [325](../bugs/325-two-brief-read-errors.md) | Two brief read errors destroyed a sound spilled copy | fixed |
| [326](../bugs/326-rejoined-newcomers-old-copy.md) | A host that rejoined confirmed its old, damaged copy | fixed |
| [327](../bugs/327-surplus-keeper-in-another-rack.md) | A group with a keeper too many dropped its only one in another rack | fixed |
| [328](../bugs/328-a-backup-that-lacks-a-value-is-not-drained.md) | A backup that lacks a value can't be drained | fixed |
| [329](../bugs/329-a-full-owner-that-lacks-a-value.md) | Values that a full owner lacked never got their second copy | fixed |
| [330](../bugs/330-cached-inner-pickle-in-an-array.md) | A message that was pickled twice lost a ticket that it carried | fixed |
| [331](../bugs/331-put-swallows-a-signal.md) | `put` swallowed the exception of a signal's handler | fixed |
| [332](../bugs/332-signal-in-the-last-step.md) | A signal in the last step of a short call parted the program from its result | part fixed, part a narrower contract |
| [335](../bugs/335-restore-without-a-successor-that-left.md) | A restore of a sound registry gave a name back to the old worker, if its successor had closed | fixed |
| [336](../bugs/336-overtaken-take-over-is-never-told.md) | A take-over that was lost and then overtaken was never told | fixed |
| [337](../bugs/337-three-lost-take-overs.md) | Three take-overs that the registry loses can leave the name with none | fixed |
| [338](../bugs/338-unpublish-straddles-a-restore.md) | An `unpublish` that straddled a restore returned, and the name stayed | fixed |
| [339](../bugs/339-pause-just-after-an-outage.md) | A host can survive a pause of just over 30 s that follows an outage of the registry | fixed |
| [342](../bugs/342-messages-that-share-values.md) | Messages that share carried values deadlock | fixed |
| [345](../bugs/345-ended-stranding-shortens-the-next.md) | A stranding that had ended shortened the next | fixed |
| [350](../bugs/350-expelling-one-of-a-quorum.md) | Expelling one of a quorum lets the rest undo what it knew | fixed |
| [355](../bugs/355-stop-iteration-became-value-error.md) | A `StopIteration` came out of a call as `ValueError` | fixed |
| [357](../bugs/357-a-handler-that-leaves-no-trace.md) | `put` and `send` swallowed the exception of a handler that leaves no trace | fixed |
| [358](../bugs/358-interrupted-flush-forgets-a-loss.md) | An interrupted asyncio flush forgot a loss, and the next one confirmed the message | fixed |
| [359](../bugs/359-a-signal-changes-a-fill-value.md) | A signal could give a masked array the wrong fill value | fixed |
| [360](../bugs/360-a-bad-block-that-fails-slowly.md) | A bad block that was slow to fail was never given up | fixed |
| [361](../bugs/361-a-newcomer-sleeps-through-its-promotion.md) | A newcomer that slept through its promotion confirms its old, damaged copy | fixed |
| [365](../bugs/365-a-new-hosts-worker-is-called-gone.md) | A host that is cut off calls a new host's worker gone | fixed |
| [370](../bugs/370-a-seen-removal-is-undone.md) | A restore undoes a removal that others have seen, and the `unpublish` can take effect twice | fixed |
| [371](../bugs/371-publish-across-two-restores.md) | A restore removes the object of a `publish` that straddled two others | fixed |
| [380](../bugs/380-second-try-returns-false.md) | An `unpublish` that had removed a name returned `False` | fixed |
| [400](../bugs/400-why-calls-a-held-value-freed.md) | The command `why` called a held value freed | fixed |
| [401](../bugs/401-valuelost-is-taken-back-after-an-expulsion.md) | A host took `ValueLost` back after an expulsion | fixed |
| [402](../bugs/402-publish-confirms-a-value-lost-on-disk.md) | A `publish` confirmed a value that was lost on its keepers' disks | fixed |
| [403](../bugs/403-a-slow-keeper-as-its-own-newcomer.md) | An owner named a slow keeper as its group's newcomer, and crashed with the last copies | fixed |
| [420](../bugs/420-dask-queue-frees-its-items.md) | A handle on a Dask `Queue` was freed on its way | fixed |
| [421](../bugs/421-list-of-scalar-handles.md) | NumPy read a list of handles to single elements as the handles themselves | a limit |
| [422](../bugs/422-mpi-recv-interrupted.md) | A signal while `team.recv` waited lost the message | fixed |
| [423](../bugs/423-mpi-bcast-interrupted.md) | A signal in `team.bcast` put a rank out of step, and the job hung | fixed |
| [424](../bugs/424-pool-hangs-when-a-load-fails.md) | A node's restart hung `multiprocessing.Pool` | fixed |
| [425](../bugs/425-dask-shuffle-leaves-tickets.md) | Dask's peer-to-peer shuffle left tickets after a cancel or a killed worker | fixed |
| [426](../bugs/426-dask-dataset-replaced-on-its-way.md) | A Dask dataset that was replaced on its way to a reader arrived as a `LostHandle` | fixed |
| [427](../bugs/427-dask-scatter-that-cannot-be-pickled.md) | A Dask `scatter` with an item that can't be pickled left a ticket | fixed |
| [428](../bugs/428-fork-beside-a-class-being-made.md) | A child that was forked while another thread received a class hung | fixed |
| [429](../bugs/429-fortran-forms.md) | Three things that a Fortran program got wrong | **part given up** |
| [430](../bugs/430-dask-void-result-hangs-its-dependents.md) | A Dask result whose handle was void hung the tasks that needed it | fixed |
| [431](../bugs/431-aio-after-a-closed-loop.md) | Calls that were left on a closed loop held up an asyncio worker's later ones | fixed |
| [432](../bugs/432-small-numpy-and-xarray.md) | Two rare dtypes changed, and one element of a transposed xarray raised | fixed |
| [433](../bugs/433-inner-pickle-ignores-the-timeout.md) | A handle in an inner pickle made a call ignore its timeout | refused |
| [440](../bugs/440-spilling-fills-the-registrys-disk.md) | Spilling filled the disk of a local cluster's registry, and every call hung | fixed |
| [441](../bugs/441-status-with-a-host-behind.md) | `status` and `ls` left out the values of a host that was a view behind | fixed |
| [442](../bugs/442-a-rejecting-firewall.md) | A firewall that rejected connections made live hosts count as ended | fixed |
| [443](../bugs/443-a-respelled-registry.md) | A node forgot its last cluster if the registry was spelled otherwise | fixed |
| [444](../bugs/444-run-tells-of-a-death-only-once.md) | `moorings run` gave up telling of a node's end | fixed |
| [445](../bugs/445-a-late-claim.md) | The late write of a take-over that was given up left the name useless | fixed |
| [446](../bugs/446-too-many-names-for-moorings-run.md) | Across hosts, `moorings run` could not list some 90,000 published names | fixed |
| [447](../bugs/447-a-drained-host-counts-as-a-backup.md) | Beside a drained host, a lone host confirmed an open ticket with one copy | fixed |
| [448](../bugs/448-the-spill-directory-is-tidied-away.md) | A node never spilled again once its empty directory had been removed | fixed |
| [449](../bugs/449-a-full-disk-counted-as-room.md) | `status` took any spill directory for endless room | fixed |
| [460](../bugs/460-pause-of-29-seconds-after-an-outage.md) | A pause of 29 s that followed an outage of the registry expelled its host | fixed |
| [461](../bugs/461-a-cut-of-29-seconds-expels.md) | A cut of 29 s that dropped packets could expel its host | fixed |
| [465](../bugs/465-a-seen-edition-is-undone.md) | A restore undid a `publish` that others had seen | fixed |
| [466](../bugs/466-two-unpublishes-remove-one-object.md) | Two `unpublish`es both said that they had removed one object | fixed |
| [467](../bugs/467-an-edition-confirmed-too-late.md) | The object of a failed `publish` came back after an `unpublish` | fixed |
| [470](../bugs/470-a-successors-host-comes-and-goes.md) | A replaced worker was never told, if its successor's host came and went unseen | fixed |
| [480](../bugs/480-a-withdrawal-is-forgotten.md) | A ticket that was given up while its keepers were away stayed for good | fixed |
| [481](../bugs/481-puts-starve-a-message.md) | A stream of puts starved a message of many carried values | fixed |
| [485](../bugs/485-a-slow-keepers-replacement-is-dismissed.md) | The replacement of a slow keeper was dismissed as soon as it was named | fixed |
| [486](../bugs/486-a-first-keeper-with-no-rack.md) | A group whose first keeper had no rack was copied again without end | fixed |
| [490](../bugs/490-dask-used-before-attach.md) | Dask datasets held nothing if one had been published before `attach` | fixed |
| [491](../bugs/491-dask-queue-in-threads.md) | With Dask in threads, a queue had the caller's own handle | fixed |
| [505](../bugs/505-a-supervisor-is-slow-to-call-again.md) | Under `moorings run`, a host lacked the registry for seconds after a cut had healed | fixed |
| [510](../bugs/510-a-late-edition-drops-the-name.md) | A restore dropped a confirmed checkpoint for one that was confirmed too late | fixed |
| [511](../bugs/511-an-older-edition-for-a-lost-one.md) | A restore gave an older edition in place of a lost one | fixed |
| [512](../bugs/512-late-news-displaces-an-edition.md) | A slow publisher made the members forget a later edition | fixed |
| [513](../bugs/513-a-failed-unpublish-strikes-later.md) | A restore carried out an `unpublish` that had failed long before | fixed |
| [514](../bugs/514-a-review-displaces-a-seen-edition.md) | A review made the members forget an edition that was seen | fixed |
| [515](../bugs/515-an-outvoted-unpublish-is-undone.md) | A restore undid an `unpublish` on a host whose quorum was broken | fixed |
| [516](../bugs/516-a-failed-publish-comes-back.md) | A second restore within seconds gave the object of a `publish` that had failed | fixed |
| [517](../bugs/517-a-backup-of-an-undone-commit.md) | A backup of a commit that a restore had undone dropped a confirmed checkpoint | fixed |
| [518](../bugs/518-a-restore-passes-over-a-changed-name.md) | A restore passed over a name that a late write had changed | fixed |
| [519](../bugs/519-a-sweep-closes-the-wrong-discard.md) | After a restore, the sweep left a ticket in force with no record of it | fixed |
| [530](../bugs/530-two-full-hosts-swap-messages.md) | Two full hosts that swap carried values wait for each other | fixed |
| [542](../bugs/542-a-waiting-dumps-is-confirmed-by-a-lone-host.md) | A `dumps` that waited for a dead backup was confirmed by a lone host | fixed |
| [543](../bugs/543-a-repair-throws-away-the-last-bytes.md) | A repair throws away the last good bytes of a lost value | fixed |
| [544](../bugs/400-why-calls-a-held-value-freed.md) | `why` called a value freed that had been saved again, while its keepers were silent | fixed |
| [550](../bugs/445-a-late-claim.md) | Two take-overs that were both called off left the name with a worker that had gone | fixed |
| [551](../bugs/140-names-on-an-old-registry.md) | A replaced worker published after a rollback, once the one host that was told had restarted | fixed |
| [552](../bugs/140-names-on-an-old-registry.md) | A take-over that lost its quorum had the old worker refused, and then gave the name back | fixed |
| [553](../bugs/335-restore-without-a-successor-that-left.md) | A restore that also mended the view left a damaged name out, and told nobody | fixed |
| [554](../bugs/443-a-respelled-registry.md) | A node forgot its last cluster if its old path to the registry no longer resolved | fixed |
| [555](../bugs/140-names-on-an-old-registry.md) | Hosts that had joined while most were silent made a quorum for a take-over | fixed |
| [556](../bugs/556-a-restore-misses-a-late-answer.md) | A restore left the cluster stalled, if an answer of the lost registry was still on its way | fixed |
| [600](../bugs/600-a-rollback-during-a-restore.md) | A rollback during a restore undid an `unpublish` for good | fixed |
| [601](../bugs/601-a-name-comes-back-from-an-earlier-run.md) | A restore brought back an unpublished name, from an earlier run | fixed |
| [602](../bugs/517-a-backup-of-an-undone-commit.md) | A backup of an undone commit dropped a confirmed checkpoint, if that commit's keepers had died | fixed |
| [603](../bugs/601-a-name-comes-back-from-an-earlier-run.md) | A restore gave an older edition in place of a lost one of a new run | fixed |
| [604](../bugs/511-an-older-edition-for-a-lost-one.md) | A restore gave an older edition in place of a lost one that a reader had seen | fixed |
| [605](../bugs/242-restore-frees-a-republished-checkpoint.md) | Hosts that were restarted in turn while the names were unsettled forgot an `unpublish` | fixed |
| [606](../bugs/513-a-failed-unpublish-strikes-later.md) | A host that joined made what was left of bug 513 last longer | fixed |
| [620](../bugs/096-node-dies-in-ticket-call.md) | A withdrawal overtakes the ticket of a node that has died, and the ticket stays | fixed |
| [630](../bugs/481-puts-starve-a-message.md) | Fetches that have room wait 5 s again and again beside a waiting message | fixed |
| [650](../bugs/650-an-edition-of-a-lost-view.md) | A lost edition of a lost view displaced a later, confirmed one | fixed |
| [651](../bugs/650-an-edition-of-a-lost-view.md) | The same happened within one run | fixed |
| [660](../bugs/650-an-edition-of-a-lost-view.md) | The same happened to an edition that a review had found | fixed |
| [690](../bugs/690-many-whys-swamp-a-node.md) | Many `why` commands at once swamped their node | fixed |
| [700](../bugs/800-a-nodes-pause-spares-its-worker.md) | A pause of its node sheltered a silent worker from expulsion. It is bug 800 | **part given up** |
| [701](../bugs/701-a-closed-worker-drops-withdrawals.md) | A worker that was closed took its process's withdrawals with it | fixed |
| [702](../bugs/702-an-exit-reopens-loads.md) | A process that ended just after a long load opened its tickets again | fixed |
| [720](../bugs/720-deep-copies-of-a-lazy-xarray.md) | Deep copies of a lazy xarray changed with it | fixed |
| [721](../bugs/721-a-lost-handle-is-saved-as-data.md) | A `LostHandle` was saved in place of its value | fixed |
| [722](../bugs/722-a-passing-fault-at-the-reader-lasts.md) | A passing fault where Dask loaded a handle made a lasting stand-in, and left a ticket | fixed |
| [723](../bugs/723-a-fork-at-exit.md) | A child that a C program forked at exit read another value's bytes | fixed |
| [724](../bugs/724-a-finalizer-frees-the-tracer.md) | A finalizer in the middle of a load freed the trace function in use | fixed |
| [725](../bugs/725-a-result-that-could-not-be-held.md) | A Dask result that could not be held when it was made was freed at its spill | fixed |
| [726](../bugs/726-stand-ins-as-keys-and-in-queues.md) | A pool's stand-in was not found as a key, and a queue lost its item | fixed |
| [727](../bugs/727-a-void-anchor-is-reused.md) | Data that came to a Dask worker after its expulsion was freed at its spill | fixed |
| [728](../bugs/728-a-lambda-copies-a-scripts-function.md) | A lambda in a message made a script's function use the sender's globals | fixed |
| [729](../bugs/729-a-pause-of-the-keepers-spoils-a-dask-result.md) | A pause of a value's keepers made a lasting stand-in of a Dask result | fixed |
| [740](../bugs/740-a-failed-command-strikes-later.md) | A `moorings unpublish` that had failed later removed a newer checkpoint | fixed |
| [741](../bugs/741-a-host-that-cannot-be-dialled.md) | A host that couldn't be dialled counted as a backup | fixed |
| [742](../bugs/742-a-renewed-certificate.md) | A renewed certificate for etcd was never read | fixed |
| [743](../bugs/743-a-namesake.md) | A new host with a member's host name had that member taken for dead | fixed |
| [744](../bugs/744-why-shows-no-holder.md) | `why` and `ls` said that a held value had no holder | fixed |
| [745](../bugs/745-a-node-that-ends-with-its-supervisor.md) | `moorings run` told nobody of a node that ended with its supervisor | fixed |
| [746](../bugs/794-a-descriptor-for-each-spill-file.md) | Small, lasting values made a spilling node run out of open files. It is bug 794 | fixed |
| [747](../bugs/747-a-host-that-cannot-pull.md) | A host that couldn't pull was chosen for every repair | fixed |
| [748](../bugs/748-a-backup-of-an-earlier-cluster.md) | A node joined a backup of an earlier cluster | fixed |
| [749](../bugs/749-a-record-with-hosts-missing.md) | `moorings check judge` passed a record from which whole hosts were missing | fixed |
| [750](../bugs/750-waiting-beside-a-second-cluster.md) | A node that had waited beside a second cluster never joined its own | fixed |
| [751](../bugs/751-a-disk-that-cannot-take-the-value.md) | `status` saw room on a spilling host whose memory was smaller than the value | fixed |
| [760](../bugs/760-a-left-out-host-overturns-a-restore.md) | A host that was left out of a restore made the next one free what the first had served | fixed |
| [780](../bugs/780-a-passing-fault-loses-a-queues-item.md) | A passing fault lost a handle in a Dask queue | fixed |
| [781](../bugs/781-a-spilled-result-loses-its-handle.md) | A Dask result that was spilled lost a handle that could not be saved | fixed |
| [782](../bugs/782-a-result-is-copied-to-a-host-whose-node-is-away.md) | A Dask result that was copied to a worker whose node was away became a lasting stand-in | fixed |
| [783](../bugs/783-a-handle-in-a-tasks-exception.md) | A passing fault made a lasting stand-in of a handle in a Dask task's exception | fixed |
| [784](../bugs/784-mpi4py-futures-results.md) | A result of `mpi4py.futures` died with another worker | fixed |
| [785](../bugs/785-stand-ins-are-not-taken-for-handles.md) | A stand-in was not taken for its handle | fixed |
| [786](../bugs/786-swapped-arrays-in-messages.md) | A swapped array came back native from a message or a ticket | fixed |
| [787](../bugs/787-an-asyncio-wrapper-keeps-a-thread.md) | Each `aio.Worker(worker)` kept a thread and two descriptors | fixed |
| [788](../bugs/788-a-dropped-carried-handle-stays-saved.md) | A carried handle that Dask had pickled kept its value after `drop` | fixed |
| [790](../bugs/790-a-publish-during-an-inquiry.md) | A `publish` was confirmed while the owner was finding out that its value was lost | fixed |
| [791](../bugs/791-why-lists-no-holder.md) | `why` gave no warning that a value out of reach may have more holders | fixed |
| [792](../bugs/792-status-misses-what-every-backup-lacks.md) | `status` missed a value that every backup lacked while its owner was silent | fixed |
| [793](../bugs/793-a-read-only-disk-counted-as-room.md) | A read-only spill disk counted as room | fixed |
| [794](../bugs/794-a-descriptor-for-each-spill-file.md) | Spill files could use up a node's descriptors | fixed |
| [795](../bugs/795-a-lossy-backup-is-never-replaced.md) | A lossy backup that lacked values was never replaced | fixed |
| [800](../bugs/800-a-nodes-pause-spares-its-worker.md) | A worker survives a pause of over 30 s if its node is stopped for part of it | a narrower contract |
| [801](../bugs/801-an-absent-host-is-not-counted.md) | Three hosts, of which one was absent, needed no quorum for a take-over | fixed |
| [815](../bugs/815-a-lost-value-frees-the-rest-of-a-graph.md) | One lost value freed the other arguments of a Dask graph | fixed |
| [816](../bugs/816-attach-to-a-second-cluster.md) | `attach` took a Dask cluster that was attached to another Moorings cluster | fixed |
| [820](../bugs/820-a-relative-socket-and-chdir.md) | A worker with a relative socket lost its node after `chdir` | fixed |
| [830](../bugs/830-a-backup-of-an-undone-unpublish.md) | A backup of an `unpublish` that a restore had undone freed the checkpoint | fixed |
| [831](../bugs/831-restarts-forget-that-an-edition-was-published.md) | After a restart, a restore gave an older edition in place of a lost one | fixed |
| [832](../bugs/832-a-lost-views-revisions-free-a-checkpoint.md) | A lost view's revisions made a restore free a confirmed checkpoint | fixed |
| [833](../bugs/833-an-edition-in-a-group-of-a-lost-view.md) | A confirmed edition in a group of a lost view gave way to the one before | fixed while most voters live, and otherwise an error |
| [834](../bugs/834-a-hung-up-unpublish-still-commits.md) | An interrupted `moorings unpublish` still sent its commit | fixed |
| [840](../bugs/840-full-hosts-that-all-send-to-all.md) | Full hosts that all send to all wait for each other | fixed |
| [841](../bugs/841-set-aside-values-and-fetches-add-up.md) | A node took 4.5 times `--memory` | fixed |
| [842](../bugs/842-a-former-keeper-throws-away-the-last-bytes.md) | A repair threw away the last good bytes before the damage had been found | fixed |
| [850](../bugs/850-a-lost-handle-is-true.md) | A Dask `LostHandle` was true, and had a text, where its handle would give its element | fixed |
| [851](../bugs/851-a-wrappers-end-swallows-a-signal.md) | The end of an `aio.Worker` swallowed what a signal's handler raised | fixed |
| [852](../bugs/852-mpi-connect-cannot-be-pickled.md) | `moorings.mpi.connect` could not be pickled | fixed |
| [853](../bugs/853-the-search-stops-the-loop.md) | The search of compressed data stopped the event loop, and inert containers were refused | refused |
| [854](../bugs/854-a-closed-shuffle-keeps-its-handles.md) | A cancelled peer-to-peer rechunk kept its values in the Dask workers | fixed |
| [855](../bugs/855-a-shard-is-read-twice.md) | An output of a peer-to-peer rechunk could not be computed twice | fixed |
| [856](../bugs/856-a-handle-to-a-numpy-scalar-is-true.md) | `flags[i] = handle` stores true for a NumPy scalar that is false | part refused, part a limit |
| [860](../bugs/860-a-late-write-is-tidied-away.md) | A late write that was tidied away left the holder refused, and never told | fixed |
| [861](../bugs/861-an-old-name-record.md) | One name's old record cost a live worker its name for good | fixed |
| [862](../bugs/862-a-name-goes-back-to-a-worker-that-lost-it.md) | A worker that was told it was replaced got the name's messages for seconds | fixed |
| [863](../bugs/863-a-pause-that-begins-with-a-long-outage.md) | A host survived a pause of 45 s that began with a long outage | fixed |
| [864](../bugs/864-a-namesake-strikes-a-host-that-answers.md) | A namesake struck a member that answered its peers, but lacked the registry | fixed |
| [870](../bugs/870-a-lost-nodes-id-is-given-out-again.md) | A node that is given the id of one from a lost view is not heard | fixed |
| [890](../bugs/890-a-late-handles-ticket-outlives-its-worker.md) | Data that is scattered to a host whose node is away leaves a ticket if that Dask worker ends | fixed |
| [891](../bugs/891-a-late-read-holds-nothing.md) | A read of a Dask variable, dataset or metadata returned a stand-in that held nothing | fixed |
| [892](../bugs/892-asking-again-leaves-tickets.md) | Each time that Dask asked again for several results, it left open tickets | fixed |
| [893](../bugs/893-a-lambda-copies-a-class-method.md) | A lambda in a message made a script's class method use the sender's globals | fixed |
| [894](../bugs/894-dask-in-threads-keeps-a-stand-in.md) | With Dask in threads, a passing fault replaced a result by a lasting stand-in | fixed |
| [895](../bugs/895-a-late-handle-sums-to-nought.md) | A stand-in for a handle could be iterated over | fixed |
| [910](../bugs/910-slow-names-shut-every-host-off.md) | A slow or absent name service shut every host off | fixed |
| [911](../bugs/911-the-sound-host-of-two.md) | The sound host of two shuts itself off | refused |
| [912](../bugs/912-two-walled-hosts.md) | Two hosts behind one firewall vouch for each other | **part given up** |
| [913](../bugs/913-no-repair-onto-the-only-host.md) | No repair went to a host that was shut off, though it was the only one left | fixed |
| [914](../bugs/914-a-trickle-keeps-a-lossy-backup.md) | A lossy backup that got a value now and then was not replaced | fixed |
| [920](../bugs/920-a-suspension-after-an-outage-expels.md) | A suspended job lost hosts if one host had just lacked the registry | fixed |
| [921](../bugs/921-a-reader-costs-a-holder-its-name.md) | With a reader, a take-over that times out costs a busy holder its name | fixed |
| [922](../bugs/922-a-worker-that-never-beat.md) | A worker that was paused before its first heartbeat was spared by its node's stop | fixed |
| [940](../bugs/940-withheld-files-keep-out-their-replacements.md) | Withheld copies on a full disk kept out their own replacements | fixed |
| [941](../bugs/941-what-is-set-aside-has-no-bound.md) | What a node sets aside for waiting messages had no bound | fixed |
| [950](../bugs/950-a-backup-of-a-lost-view-frees-a-checkpoint.md) | A backup made in views that were lost freed a checkpoint confirmed since | fixed |
| [951](../bugs/951-a-reused-node-id-drops-messages.md) | A node that was given the id of one from a lost view lost its first messages | fixed |
| [952](../bugs/952-a-sweep-skips-views-that-are-not-lost.md) | A sweep skipped views that live members had, and split the cluster for good | fixed |
| [953](../bugs/953-old-removals-strike-reused-ticket-ids.md) | A host that was left out of a restore came back, and confirmed checkpoints were removed | fixed |
| [954](../bugs/954-a-restore-skips-the-views-of-a-live-host.md) | A plain restore skipped the view of a live host, and lost its checkpoint | fixed |
| [960](../bugs/960-a-handle-replaces-a-tasks-exception.md) | A handle to an array of no dimensions replaced a Dask task's exception | fixed |
| [961](../bugs/961-a-passing-fault-fails-a-shuffle.md) | A passing fault fails a peer-to-peer rechunk for good | fixed |
| [962](../bugs/962-shards-in-memory-are-void.md) | With Dask's shards in memory, a node's restart voids a rechunk's handles | fixed |
| [963](../bugs/963-one-decorator-twice.md) | A `find_class` with the same decorator as its base's spends inner tickets early | fixed |
| [980](../bugs/980-without-gives-up-a-live-newcomer.md) | `restore --without` a dead member also gives up a live newcomer | fixed |
| [1000](../bugs/1000-a-publish-confirmed-one-copy.md) | `publish` and `dumps` confirmed what had one copy | refused |
| [1001](../bugs/1001-detours-shut-a-sound-host-off.md) | A host that needed detours to a few others shut itself off | fixed |
| [1020](../bugs/1020-a-token-replaces-a-class-handle.md) | Dask's token replaced the handles of a script's class by tuples | fixed |
| [1021](../bugs/1021-a-dataframe-keeps-the-users-handles.md) | A Dask DataFrame's tasks had the user's own handles, so `drop` freed their arguments | fixed |
| [1022](../bugs/1022-a-result-beside-an-open-file.md) | A handle after an open netCDF4 or h5py file in a Dask result was freed at its spill | fixed |
| [1023](../bugs/1023-dask-and-a-notebooks-editions.md) | On a Dask worker, a notebook's stored object computed with another edition's attributes | a limit |
| [1024](../bugs/1024-fortran-id-in-threads.md) | In OpenMP threads, Fortran's `moorings_id` gave an id of the wrong length | fixed |
| [1025](../bugs/1025-a-numpy-boolean-index.md) | With NumPy before 2.3, a NumPy truth value indexed a handle as 0 or 1 | fixed |
| [1026](../bugs/1026-a-relayed-class-is-another.md) | Equal instances of a notebook's class were unequal, if one came through a third process | a narrower contract |
| [1027](../bugs/1027-vectorize-takes-the-handle.md) | `np.vectorize` called its function on a handle, and not on the elements | fixed |
| [1028](../bugs/1028-a-failed-submit-keeps-its-arguments.md) | A Dask `submit` on a closed client left an open ticket | fixed |
| [1029](../bugs/1029-a-dropped-twin-frees-a-result.md) | A dropped handle in a Dask result hid a live one, which was freed at its spill | fixed |
| [1030](../bugs/1030-results-from-before-attach.md) | A Dask result from before `attach` was freed at its spill | fixed |
| [1031](../bugs/1031-a-dtype-with-no-code.md) | An array of one of NumPy 2's user dtypes was saved, and could never be fetched | fixed |
| [1032](../bugs/1032-an-object-that-writes-as-it-is-unpickled.md) | An object that writes to an array as it is unpickled was saved, and could never be fetched | fixed |
| [1040](../bugs/1040-a-long-expel-after-slows-the-sweep.md) | A long `--expel-after` put off the sweep, and an expelled host's return | fixed |
| [1041](../bugs/1041-a-drain-that-nobody-knew-of.md) | `drain` returned when only the drained node knew of the hand-over | fixed |
| [1042](../bugs/1042-status-counts-room-that-is-taken.md) | `status` counted room that a repair could not use | fixed |
| [1043](../bugs/1043-ls-counts-a-value-twice.md) | `ls` counted a value once for each handle in a reusable or addressed ticket | fixed |
| [1044](../bugs/1044-a-restore-leaves-a-live-twin.md) | A host of a lost view confirmed puts for the next host that had its id | fixed |
| [1045](../bugs/1045-a-restore-shuts-out-returned-keepers.md) | A restore shut out keepers that had just joined again | fixed |
| [1060](../bugs/1060-a-refused-restore-has-removed-records.md) | A restore that was refused had already removed a rival view's records | fixed |
| [1061](../bugs/1061-two-restores-over-a-rival-view.md) | Of two restores over a rival view, one removed what the other had written | fixed |
| [1062](../bugs/1062-a-sweep-skips-a-newcomers-view.md) | The sweep that settles the names skipped a live newcomer's view | fixed |
| [1063](../bugs/1063-an-interrupted-restore-vouches.md) | An interrupted `restore --without` made the next one ignore an `unpublish` | fixed |
| [1080](../bugs/1080-a-paused-backup-gave-way-to-a-shut-off-host.md) | A paused backup lost its place to a host that couldn't be dialled | fixed |
| [1090](../bugs/1090-a-repair-evicts-the-last-bytes.md) | A full host evicted the last good bytes for their own repair | fixed |
| [1100](../bugs/1100-a-private-method-is-copied.md) | A lambda in a message made a script's private method use the sender's globals | fixed |
| [1101](../bugs/1101-a-handler-inside-a-queues-get.md) | A signal's handler that interrupted a queue's `get` was taken for the queue | fixed |
| [1102](../bugs/1102-an-exception-waits-for-a-collection.md) | Values were still stored after a Dask task's exception had had their handles | no bug |
| [1103](../bugs/1103-a-handle-dropped-during-a-search.md) | An asyncio call raised `HandleDropped` when another task dropped its handle meanwhile | no bug |
| [1104](../bugs/1104-a-shuffles-ticket-outlives-its-maker.md) | A shuffle's ticket stays if its worker is killed while the scheduler's node is down | fixed |
| [1105](../bugs/1105-more-loads-than-the-notes-hold.md) | A process that ends just after a million scattered loads opens some tickets again | fixed |
| [1120](../bugs/1120-a-scripts-class-keeps-its-handles.md) | A script's class that has been through Dask keeps its handles after `drop` | a limit |
| [1150](../bugs/1150-a-keeper-that-joins-unheard.md) | A restore shut out a keeper that joined again while it was cut off | fixed |
| [1160](../bugs/1160-a-wall-puts-both-copies-in-one-rack.md) | A one-way firewall put both copies in one rack | fixed |
| [1161](../bugs/1161-a-larger-side-is-shut-off.md) | The larger side of a wall was shut off for good | fixed |
| [1162](../bugs/1162-no-drain-onto-a-walled-side.md) | Old hosts could not be drained onto two that they can't dial | fixed |
| [1163](../bugs/1163-a-drain-ends-on-a-host-that-serves-nothing.md) | A drain ended on a host that could serve nothing | fixed |
| [1180](../bugs/1180-a-published-container-with-a-lost-value.md) | `publish` accepts a container in which a value is lost | fixed, as [3005](../bugs/3005-a-container-with-a-lost-value.md) |
| [1200](../bugs/1200-a-warning-keeps-a-graphs-arguments.md) | A Dask `submit` that raised a warning kept its arguments | fixed |
| [1220](../bugs/1220-a-swap-that-ended-now-hangs.md) | A swap between two full hosts that used to end now hangs | fixed |
| [1240](../bugs/1240-a-set-that-its-members-know.md) | `put` took minutes if a class had a set that its members refer to | fixed |
| [1241](../bugs/1241-an-instance-comes-home-a-stranger.md) | An instance that came home was of another class | fixed |
| [1242](../bugs/1242-a-second-try-finds-dropped-handles.md) | A fetch that was tried twice returned a dropped handle | fixed |
| [1260](../bugs/1260-a-silent-host-holds-up-an-open-ticket.md) | In a full cluster, a silent host that keeps nothing holds up an open ticket | a cost of 1000's fix |
| [1280](../bugs/1280-a-rival-hides-a-live-newcomer.md) | A restore over a rival view gave up a live newcomer that was not named | fixed |
| [1300](../bugs/1300-carried-values-raise-a-false-warning.md) | `status` warned of no room on a host that already carried the group's values | fixed |
| [1350](../bugs/1350-a-tiny-store-passes-its-bound.md) | What is set aside can take a tiny store past its bound | fixed |
| [1370](../bugs/1370-members-that-differ-in-long-tuples.md) | A relayed class is another if its set's members differ only in long tuples | fixed |
| [1371](../bugs/1371-one-set-literal-in-two-methods.md) | A relayed class is another if two of its methods have the same set literal | fixed |
| [1400](../bugs/1400-a-refused-change-was-made.md) | A `publish` or `unpublish` that raised `Refused` or `KeyboardInterrupt` had changed the name | a narrower contract |
| [1420](../bugs/1420-a-released-result-comes-back-lost.md) | A Dask result that was released on its way became a lasting `LostHandle` | fixed |
| [1421](../bugs/1421-a-queue-loses-an-item.md) | A `multiprocessing.Queue` threw an item away if its handle could not be pickled | fixed |
| [1422](../bugs/1422-array-equal-hides-an-error.md) | `numpy.array_equal` said False of a handle whose fetch failed | fixed |
| [1423](../bugs/1423-a-mask-of-another-shape.md) | `numpy.ma.cov` of two handles gave wrong numbers | fixed |
| [1424](../bugs/1424-an-empty-fortran-expression.md) | Fortran refuses an empty expression | **given up** |
| [1425](../bugs/1425-a-result-ends-with-the-users-worker.md) | Closing a worker of one's own voided a finished Dask result | a limit |
| [1426](../bugs/1426-a-buffers-object-was-the-whole-value.md) | The pickle manual's class with an out-of-band buffer was fetched with other bytes | fixed |
| [1427](../bugs/1427-a-subclass-loses-attributes.md) | Two kinds of array subclass lost attributes that their own pickle keeps | fixed |
| [1428](../bugs/1428-a-task-shares-what-it-scatters.md) | A handle that a task scattered and then dropped was dropped for Dask too | fixed |
| [1440](../bugs/1440-cancel-waits-for-other-tickets.md) | `moorings cancel` failed while workers used other open tickets | fixed |
| [1442](../bugs/1442-an-emptied-registry-hides-a-lost-name.md) | On an emptied or old registry, `status` and `ls` counted no lost name | fixed |
| [1443](../bugs/1443-an-expelled-keeper-cannot-restore.md) | A keeper that had read of its expulsion could not restore | fixed |
| [1444](../bugs/1444-a-damaged-checkpoint-is-not-named.md) | A checkpoint that was lost on the spill disks was not among `lost_names`, and `why` called it stored | fixed |
| [1470](../bugs/1470-a-walls-smaller-side-is-shut-off.md) | Sound hosts on a wall's smaller side were shut off for a while | fixed |
| [1471](../bugs/1471-the-last-keeper-starts-no-repair.md) | The last keeper started no repair while it heard few hosts | fixed |
| [1530](../bugs/1530-a-filter-throws-handles-away.md) | `handles[:] = filter(None, handles)` threw handles away | fixed |
| [1531](../bugs/1531-a-failed-load-loses-the-orders.md) | A relayed class is another if its first load failed | a narrower contract |
| [1532](../bugs/1532-a-cache-reorders-a-set.md) | A cache that is not pickled makes a second class | a narrower contract |
| [1533](../bugs/1533-a-class-with-a-masked-array-is-another.md) | A class that used a masked array was another once it had been relayed | a narrower contract |
| [1534](../bugs/1534-an-enumeration-with-a-masked-array-is-two.md) | On a Dask worker, a function's enumeration that used a masked array was two | a narrower contract |
| [1540](../bugs/1540-a-keeper-retreats-onto-a-rival.md) | A keeper retreated from the members' history onto one cut-off host's | fixed |
| [1541](../bugs/1541-an-outsider-restores-beside-a-member.md) | An expelled keeper restored beside a live member that it had never heard of | fixed while most voters live, and otherwise an error |
| [1550](../bugs/1550-a-reshaped-draft.md) | A draft that was reshaped in place was sealed with its old shape | fixed |
| [1551](../bugs/1551-views-of-a-discarded-array.md) | A big-endian subclass came with views of another array | fixed |
| [1552](../bugs/1552-array-equal-hides-other-errors.md) | `numpy.array_equal` still says False of some things that it could not read | part refused, part a limit |
| [1553](../bugs/1553-an-interrupted-cancel.md) | A `cancel` that Ctrl-C stops has ended its ticket | a narrower contract |
| [1554](../bugs/1554-an-interrupted-take-over.md) | A take-over that Ctrl-C stops can leave the name with nobody | a narrower contract |
| [1555](../bugs/1555-a-managers-queue.md) | A manager's queue lost an item whose handle could not be pickled | fixed |
| [1556](../bugs/1556-a-load-that-races-its-expulsion.md) | A `loads` raised `Expelled`, and had spent its ticket | fixed |
| [1560](../bugs/1560-padding-waits-its-turn.md) | A host with a queue of fetches took sound peers for walled off | fixed |
| [1561](../bugs/1561-a-busy-owner-sees-no-wall.md) | A repair stayed behind a wall while its owner's workers were fetching | fixed |
| [1562](../bugs/1562-a-busy-owner-acquits-a-lossy-host.md) | A repair stayed with a lossy host while its owner's workers were fetching | fixed |
| [1570](../bugs/1570-a-newcomers-first-renewal.md) | A suspension expelled a host whose first renewal had been late | fixed |
| [1571](../bugs/1571-a-suspension-just-after-a-cut.md) | A suspension expels a host that had just lost the registry | fixed |
| [1572](../bugs/1572-a-short-fetch-after-a-suspension.md) | A short fetch times out after a suspension, while another host is still stopped | **open** |
| [1590](../bugs/1590-a-settled-fill-value.md) | Two editions that differ in a settled fill value count as one | fixed |
| [1591](../bugs/1591-a-message-keeps-its-class.md) | A message kept its body's class alive, with the handles in it | fixed |
| [1600](../bugs/1600-a-copied-result-is-finalized.md) | The copy of a Dask result outlived the original's clean-up | fixed |
| [1601](../bugs/1601-a-copied-result-splits-a-dict.md) | The copy of a Dask result split a dict that its parts shared | fixed |
| [1602](../bugs/1602-a-copied-result-loses-its-file.md) | The copy of a Dask result lost what `deepcopy` does not keep | fixed |
| [1603](../bugs/1603-storing-a-result-takes-quadratic-time.md) | Storing a Dask result took quadratic time | fixed |
| [1604](../bugs/1604-a-big-endian-masked-array.md) | On a Dask worker, an enumeration that uses a big-endian masked array is two | a narrower contract |
| [1607](../bugs/1607-what-a-task-scatters-is-finalized.md) | The copy of what a task scattered or gathered outlived the original's clean-up | fixed |
| [1610](../bugs/1610-a-rack-comes-back-host-by-host.md) | After a short outage of the larger rack, both copies were in the smaller one | fixed |
| [1613](../bugs/1613-a-view-that-setstate-makes.md) | A big-endian subclass lost a view that its `__setstate__` made | fixed |
| [1620](../bugs/1620-a-suspension-does-not-break-a-watch.md) | Peers that had been suspended too said that they had watched a host throughout | fixed |
| [1640](../bugs/1640-a-late-note-of-a-load.md) | A ticket was loaded twice, if its loader was expelled as it settled with a full ring | fixed |
| [1642](../bugs/1642-a-slow-sender-is-no-slow-backup.md) | A repair stayed with a lossy host when the sound hosts were slow only towards its owner | fixed |
| [1750](reading-the-client.md#four-faults) | Dask let go of the nest of a container that had been fetched | fixed |
| [1751](reading-the-client.md#four-faults) | A body had a carried value's bytes once for each of its handles | fixed |
| [1752](reading-the-client.md#four-faults) | An MPI send of a fetched value waited for its receiver | fixed |
| [1753](reading-the-client.md#four-faults) | Some comparisons of handles with lists were silently false | now refused |
| [1810](../bugs/1810-a-cut-beside-a-paused-peer.md) | A cut of under 27 s can expel a host whose only peer was paused | fixed |
| [1900](../bugs/1900-puts-with-no-leader.md) | With no leader, a put can't go round three dead backups | fixed |
| [2000](rare-failures.md#bug-2000-a-drain-that-nobody-could-undo) | A drain that an expulsion cut short lasted for good, and could stop ticket calls | fixed |
| [2300](../bugs/2300-a-wrong-mtu-stopped-a-link.md#2300) | A wrong MTU stopped a link that carried short puts | fixed |
| [2301](../bugs/2300-a-wrong-mtu-stopped-a-link.md#2301) | A fetch that joined a bundled repair could wait 1.5 s | fixed |
| [2900](reading-groups-and-sums.md#bug-2900-a-load-gave-up-on-a-live-backup) | A load gave up on the live backup of an unrecorded group | fixed |
| [2901](../bugs/2901-a-ready-line-misses-a-group.md) | A ready line misses an unrecorded group whose last keeper is silent | fixed |
| [2902](../bugs/2902-a-drained-host-becomes-a-backup.md) | An owner that missed a drain backs a put up on the drained host | fixed |
