<!-- `make journal` writes this page. -->

# Decisions

## Knowing that it works

- [A second full load, and timing every kind of handoff](second-load.md). One written without sight of the first, and timing every kind of handoff.
- [Checking the promises from outside](checking.md). Judging the promises from what real workers saw.
- [Largest first](largest-first.md). Repairing the largest groups first does not end bug 3981, and why; and a stricter test of moves.
- [Measuring the load without flattering it](measuring.md). Making a load that does not flatter.
- [Model checking the real code](model-checking.md). Every order of steps in small clusters, and what the bounds leave out.
- [Overdrafts and moves](overdrafts-and-moves.md). A repair may go beyond `--memory`, and backups leave full hosts. It supersedes making way.
- [Random walks through the model](random-walks.md). Longer histories through the same model, which found what the simulator could not.
- [Releasing](releasing.md). A wheel with no container, nodes of different versions, and the site.
- [Shuffles](shuffles.md). Random moves for a repair that is stuck, and the layouts that no rule can repair.
- [Tests by subject](tests-by-subject.md). The Python tests went from 395 files in four folders to 117 in a folder for each subject, with the same tests.
- [Tests that pass on any machine](any-machine.md). A test that compared a spin with a sleep, and what two cores leave out.
- [The developers' manual](the-developers-manual.md). Why the protocol's description is ten pages that leave the thresholds out, and what checking it against the code found.
- [The promises' last exceptions](exceptions.md). What \"final\" can mean, tickets that nobody got, and what no design can know.
- [The ring and the store under loom](loom.md). The ring and the store in every order of their threads, and twelve bugs planted to test that.
- [The simulator](simulation.md). A whole cluster from a seed, and its oracle.
- [The users' manual](the-users-manual.md). Each call has its own entry, the Fortran and C references are checked against the bindings, and the page of fine print is gone.
- [What looks as if it were written twice](what-was-not-merged.md). The probes for walls and dial-backs, the two checkers and a peer's verdicts look alike, and why each stays apart.
- [`make test` in lanes](test-lanes.md). Where its 37 minutes went, and what now runs side by side.

## Languages and tools

- [A child waits for no thread](a-child-waits-for-no-thread.md). What a fork finishes first, and what its child leaves alone.
- [A job's last save](last-saves.md). Every host tries, and a wrong guess about `srun`.
- [A save carries its history](histories-of-saves.md). Version vectors in place of guesses at which save follows which.
- [A stored object does not depend on a file](lazy-objects.md). Lazy objects, buffers, and pickles that no reader can load.
- [A thread keeps an isend moving](moving-isends.md). Why a short message was not enough, and why no body is put.
- [Arrays that span hosts](arrays-that-span-hosts.md). Why a plan sends one aimed value to each host, and the transpose beside `Alltoallv`.
- [Choosing a message, news of a death, and taking over a name](choosing-a-message.md). Back-pressure when messages are passed over, when a dead sender has nothing more to say, and taking over a name.
- [Dataclasses, named tuples and NumPy scalars in a message](python-classes.md). Dataclasses, named tuples and NumPy scalars without pickle, and with its results.
- [How a handle crosses MPI](handles-over-mpi.md). Addressed tickets against open ones.
- [Keeping teams in step](teams-in-step.md). When a collective call is over, what ends a team, and what only a program can know.
- [Late parts, C's threads, and loads of small values](late-parts-and-small-loads.md). Why the inbox lets go of a dropped team's parts, and a tenth off loads of small values.
- [Launching a job's cluster](launching.md). Where a batch job's registry lives.
- [Launching at real sites](real-sites.md). What a job's settings did to the nodes' step, and how a rank finds its node.
- [Leaving nothing behind a local cluster](local-cluster.md). Leaving nothing behind, however its launcher ends.
- [Notebooks](notebooks.md). Stopping the cluster of a cell's last run, and where cloudpickle alone is wrong.
- [One conversion](one-conversion.md). How any object's elements are taken, exact fill values, and why nothing is unpickled on trial.
- [Other libraries' arrays](other-arrays.md). Private mappings, four ways to make a JAX array, NumPy 1, and the wheel's C library.
- [Python's private modules](python-packages.md). Five packages for the private modules, hooks that are names, and a stored name that the move broke.
- [Saves in doubt](saves-in-doubt.md). Why a load is refused when two histories leave the same directory, and the port in the lock's file.
- [Saves that outlive the cluster](saves.md). Who writes a save, how a load publishes all or none, and which signal reaches `moorings run`.
- [Taking the handles out of a Python message](python-messages.md). Four ways to find the handles in a body.
- [Teams: a local rule, one series of calls, and a name](naming-teams.md). Why a rank with an unused team stops by itself. It supersedes matching by count alone.
- [The order of a row](order-of-a-row.md). Arrays that are contiguous both ways, and the views that no rule can tell apart.
- [The shape of the C and Fortran interfaces](c-and-fortran.md). Why a handle is a number and not a pointer.
- [Watching without slowing](watching.md). Seeing who holds the memory, and what a look costs.
- [Where an exchange of 16 MB goes](sixteen-megabytes.md). Where that exchange's time goes, beside its roofline.
- [Who holds a handle inside Dask](dask.md). Who holds a handle that may be loaded twice, or never.
- [asyncio](asyncio.md). One copy of each call, on a stack of its own, against a thread for each.

## Moving and keeping bytes

- [A handoff's cache misses](cache-misses.md). A small regression, reading ahead, and a search for slow turns.
- [A node's loop, with nothing held back](node-loop.md). What made four nodes fast, what did not help sixty, and where a handoff's microseconds go.
- [A sound interface to the arena](arena-interface.md). Two `unsafe` ways in, and what types can and can't say about shared memory.
- [A value that everyone fetches](broadcast.md). Passing it on from host to host, chunk by chunk.
- [Aimed puts](aimed-puts.md). One transfer that both saves and delivers, in place of two guesses.
- [Detours](detours.md). Forwarding whole connections round a broken pair, and expelling a host that reaches only the registry.
- [Four hosts, and one of them silent](four-hosts.md). Stores that were full, a backlog that stopped everyone, and bytes that went twice.
- [Going round the backup of a long put](long-puts.md). Telling one that has stopped from one that is slow.
- [How a worker talks to its node](worker-transport.md). Rings against a socket, and three ways to copy a put in.
- [Mended containers](mended-containers.md). How `publish` saves a lost value again inside a container.
- [Moving a value's bytes between hosts](bulk-transfer.md). Page faults, why `sendfile` lost and then won, and going round a silent source.
- [Published names](published-names.md). A record and a ticket that can't change in one step, a fence with no transaction, and restoring from the keepers.
- [Puts and racks](puts-and-racks.md). A put stays in its own rack only on the log's word that no other answers.
- [Scrubbing](scrubbing.md). Reading spilled copies in the background, and copies that are kept but don't count.
- [Several streams for one value](stripes.md). Stripes, the sizes beside Ray and MPI, and how RDMA would fit.
- [Slabs](slabs.md). Who gathers a halo, masked arrays, and a lazy dataset with nothing to open.
- [Slow hosts](slow-hosts.md). Trials against another peer, so that a slow host is gone round and a slow network is left alone.
- [Spilling](spilling.md). Files with no name, past the page cache, and the figures beside Ray.
- [TLS from one secret, and what it cost](tls.md). Authenticating from one secret, arrays in the clear against encrypted, and what the main job paid.
- [Taking memory back from a worker that is paused in a call](paused-workers.md). Taking its room back, although it may yet write or read there.
- [The 1 MB exchange at full load](exchange-latency.md). Where the wait at full load goes, and what shortened it.
- [The end of a job](the-end-of-a-job.md). A job is saved without waiting for its command or a silent host, and a signal reaches its model once.
- [The huge pages that were not there](huge-pages.md). A safeguard that had switched them off.
- [The store: where a node's values lie, and how memory goes back](store.md). Reusing warm pages, and still giving memory back.
- [The workers' CPU for a handoff](workers-cpu.md). Nine small changes that win back half of what a handoff had come to cost more.
- [Turns for each errand](turns-for-each-errand.md). Fetches, backups, repairs and long bodies wait in separate lines at each source.
- [Unreadable copies](unreadable-copies.md). Mending one, and who may say that a value is lost.
- [Warm memory](warm-memory.md). Pages and mappings that wait for the next value, and backups that do not rotate.
- [When a value should travel with its handle](carrying.md). When a fetched value should travel with its handle.
- [Winning back the 1 MB exchange](small-transfers.md). It was wake-ups more than the seal, and what saved them did not pay at full load.

## Streams and teams

- [A team's steps in C and Fortran](steps-in-c-and-fortran.md). Each field is copied at once, into room of the usual size; and a dtype as text.
- [A team's steps, beside SST](steps-beside-sst.md). Copying past the caches, whole values for readers that take all, and a layout that is fetched once.
- [A team's writer](team-writer.md). One value for each rank and step, gathered by a thread of rank 0.
- [Arrays and saves are crates above the client](crates-above-the-client.md). What left the core, and what had to stay.
- [How far a team's end reaches](how-far-a-teams-end-reaches.md). Which plans and writers end when one fails, so that no rank waits for one that has gone off to recover.
- [Joining a team by name](joining-a-team.md). How ranks that were launched apart meet under a name.
- [Plans that wrap round, and plans of many blocks](plans-of-blocks.md). One kind of plan for periodic axes, blocks and folds.
- [Streams in saves](streams-in-saves.md). A stream is one name with an image and many objects, and a load restores it in the entry that commits the other names.
- [Streams](streams.md). One state machine in the log's table, who waits where, and its checks.
- [The queue's rate](the-queues-rate.md). A queue's rate is set by its readers' round trips through the log. Running the log on its connections' thread gave 26%.
- [What a repeat is](what-a-repeat-is.md). How a stream tells a repeated call from another item or state, without a checksum of every tile.
- [What a write of 40 fields costs](cost-of-a-step.md). A tile's order is worked out once for each shape. That wins back 0.11 ms of a write of 40 fields, and the rest of a reported 1.3 ms did not repeat.

## The client's rules

- [A call takes effect last](a-call-takes-effect-last.md). Order in place of undoing, and what that gives up.
- [A handle never silently passes for its elements](handles-and-elements.md). When `==` and `bool` of a handle raise.
- [A load is a check, and then a cancel](a-load-is-a-check.md). A cancel in place of spending and reopening, and a default deadline.
- [A vacancy is not remembered](a-vacancy-is-not-remembered.md). Four wrong answers about workers' names, and the shortcut behind them.
- [Carried bytes live in the handle](carried-in-the-handle.md). Why nodes know nothing of carrying, and how two full hosts swap.
- [Guessing pivots](guessing-pivots.md). Two rules that need no guess, and why neither was kept.
- [Holding what waits in a queue](holding-what-waits-in-a-queue.md). A spare for a dropped handle, and why `close` is not put off.
- [Moorings never looks inside bytes](never-inside-bytes.md). Why an object may not pickle its own handle in a call.
- [One copy of a class, and code that names its Python](class-identity.md). One copy of a class in place of digests, and code that names its Python.
- [The Dask adapter's last rules](dask-stops-growing.md). Inner pickles, scattered tickets, the shuffle's fallback, and versions.
- [What Dask keeps has an owner](what-dask-keeps.md). A ticket that is named before it is made, and why exceptions have none.

## The exchange, and scale

- [A failure that fed on itself](overload.md). Why a failure among hundreds of hosts fed on itself, and the rules that stop it.
- [A handoff at full load: what is left to cut](cold-handoffs.md). The CPU of a handoff at full load, its roofline, and why 21 cores needs another protocol.
- [A long message that was passed over stayed in the store](passed-over-bodies.md). A long message that stayed in the store.
- [A wait for safety succeeds only with safe mail](waits-for-safety.md). When a wait for safe mail may end, what close and an exit do if it can't, and how a slow deputy is got round.
- [Calls beside repairs](calls-beside-repairs.md). Lookups that wait for no repair, and repairs that give way to one that a call waits for.
- [Datagrams and rings](datagrams-and-rings.md). Links over UDP gained a third of a core and a twelfth of the typical exchange, and io_uring made it slower. Neither is kept.
- [Fewer hops in a put and a fetch](fewer-hops.md). Values that leave with their message, transfers on the loop, and what each kind of hop costs.
- [Fewer views, and cheaper ones](cheap-views.md). What made views in an all-to-all, and 2,000 simulated hosts.
- [Full stores](full-stores.md). Three rules that stalled short values beside a huge one, and two designs that lost.
- [Learned backups](learned-backups.md). One transfer for a plain put, its bounds, and what it does to the odds of loss.
- [Lending short values](lending-short-values.md). Lending arrays of 256 KiB to 4 MiB takes a seventh off the nodes' CPU, once a receipt wakes nobody. The store makes it safe.
- [Lent pages, and cheaper cold ones](lent-pages.md). Lending with a receipt, sums in the copying threads, and huge pages that interrupt nobody.
- [Many hosts](many-hosts.md). What went from all to all, and how 512 nodes collapsed on busy cores.
- [Many values and handles](many-values.md). Every long pass in slices, and what still grows with the load.
- [One machine for a call](one-machine-for-a-call.md). The waits of a put and a fetch in the protocol, and deadlines by progress in place of a rate.
- [One sum for a piece](one-sum.md). One keyed sum for a piece, which gained far less than we thought.
- [Opening a group without the log](opening-groups.md). An owner opens a group with no leader, and the log records it later.
- [Ordinary Python at full load, and who gets the cores](ordinary-python.md). Why `ensemble` is slow, a decoder that runs no Python, the owner's lists as tables, and what the scheduler's groups do.
- [Page tables, and long values](page-tables.md). A protection key in place of `mprotect`, huge pages, and eight stripes.
- [Ranks that move their own bytes](ranks-that-move-their-own-bytes.md). A rank that writes and reads its own sockets took off 30%, but the node's threads gained nearly all of that on the same connections.
- [Ranks that step together](burst.md). Ranks that step together: the load, its floors and its profile.
- [Real sizes in full stores](real-sizes-in-full-stores.md). Moves that begin when a put waits, and huge pages that are made in runs.
- [Removing direct delivery, and getting the rate back](removing-direct-delivery.md). What gave the full load its rate back, and the trials that did not.
- [Room ahead, in huge pages](room-ahead.md). Why no room is leased, and reused pages are made huge instead.
- [Room is granted before a body moves](room-for-long-bodies.md). Why a receiver's host grants room before a long body moves, and how that is kept from making new deadlocks.
- [Safe mail: one rule in place of two deputies](safe-mail.md). How a sender knows that a second host has its mail, who the deputy is, and why long bodies go ahead. It supersedes the first deputies.
- [Sealing a draft](sealing-drafts.md). Cold addresses until the seal, then warm pages.
- [Short puts](short-puts.md). One call, bytes on the link, and why no room is leased ahead.
- [Small savings in a handoff](small-savings.md). Arrays by peer gained 1% of the loops, and the TLB flushes were an effect of stolen time.
- [Standing connections](standing-connections.md). Short values go unasked on connections that stand open for that. Taking the loops out of the chain as well gained little, and was not kept.
- [Stripes from 4 MiB, and a thread for each](shorter-stripes.md). Stripes from 4 MiB, and why not eight of them.
- [The CPU of a handoff, and the queue that it makes](cpu-of-a-handoff.md). Why the cores stay at 30, and a line of wake-ups that was removed.
- [The fused put and send](fused.md). How a put's future travels, delivery with a pin, and why delivery by the backup was not kept.
- [The pages of a handoff](pages-of-a-handoff.md). Where the workers' CPU beyond f7ed91f's goes. Ordering functions gained under 2% with LTO, and reusing buffers and reading ahead gained nothing.
- [The small values in a burst](small-values-in-a-burst.md). A flat profile, and four trials with no gain.
- [The tail of ranks that step together](stepping-ranks.md). Why the slowest of ranks that step together wait for the scheduler's tick, and why a bound rank yields at the end of a call.
- [The threads of a node](threads-of-a-node.md). An idle host takes 13 process ids in place of 20, and what stops 1,024 and 2,000 nodes on one machine now.
- [The trips of a put](trips-of-a-put.md). What each trip through a loop costs a put, why urgent output leaves first, and why ready room and leases do not pay.
- [Where one exchange's microseconds go](cold-hops.md). Where one exchange's microseconds go, through each interface.
- [Who gets room](admission.md). Who gets room, as one part of the protocol.
- [`--poll`](polling.md). Who spins with `--poll`, and what it gains.

## The protocol

- [A suspended job](suspension.md). One clock that stands still, and the one thing that must not use it.
- [CPU for each handoff](handoff-cpu.md). Already under 4 µs, and a B-tree that lost.
- [Covering a handoff](covering.md). Why a node, and not a worker, has to be listed, and why a stand-in must be acknowledged.
- [Keepers that stay in sync](in-sync-keepers.md). Never losing the state, in place of rebuilding it. It replaces the pages on keepers, new backups, losing both and settling.
- [Listing or weights](listing-or-weights.md). Why an owner keeps the holders' names and not a count, and what batching buys.
- [Memory for each handle](bookkeeping-memory.md). Hash tables that are mostly empty, what a heap profile added, why it crept, and three allocators side by side.
- [Nests](nests.md). Why the holder of a container holds all that is inside it, and what that costs.
- [Repair before expulsion](early-repair.md). Who may call a host silent, and who chooses its replacement.
- [The batching window](batching-window.md). Why it is 250 ms, and when a large value skips it.
- [The protocol in parts](protocol-parts.md). Private state, one context, and one place where effects leave.

## The replicated log

- [A job that can only be salvaged](jobs-that-are-only-salvaged.md). Why no program chooses between a doubtful state and the last save; verdicts on the launcher's changed tests.
- [A launcher replaces its arbiter](launchers-replace-their-arbiter.md). How a job goes on when its one arbiter dies.
- [Beats, leases and cluster time](beats-and-leases.md). One clock that stands still with the job, and four rules that the old scenes overturned.
- [Hearing of a later generation](later-generations.md). What keeps a returning voter from recovering into a second cluster.
- [Launchers on the log](launchers-on-the-log.md). One arbiter beside the launcher, and faults aimed at a leader.
- [Names on the log](names-on-the-log.md). Claims and publishes as entries, and readers that never write.
- [Placing by room](placing-by-room.md). Half a store for a host's own workers, and backups that give way to last copies.
- [Recovering only when it is safe, and freezing](freezing.md). Why a wronged host is never merged back, and what the first design got wrong. It supersedes going back.
- [Recovery: who begins a generation, and what a seal stops](recovery.md). Who begins a generation, what a seal stops, and a second recovery that wrongly called itself whole.
- [Repairs in few round trips](repairs-in-few-round-trips.md). A wait that was blamed on elections, and bundles of short values.
- [Rolling restarts](rolling-restarts.md). Why the ready line waits for repairs, and asks every member.
- [Running the log in the real node](the-log-in-the-node.md). Its thread and connections, refusals at a join, and sleeping for a lease.
- [Salvage](salvage.md). Writing a save with no leader, no worker and no room.
- [Shedding](shedding.md). A full host moves away the values that it has put and keeps only for others.
- [Simulating the log](simulating-the-log.md). A real log for seeds and a perfect one for searches.
- [Stopping a node](stopping.md). Why it first finds an heir for each group, and how a whole cluster still stops at once.
- [The simulator runs `recover`](simulating-recover.md). An operator in the simulator, and the two faults that it found.
- [The simulator's excuses, and its lost scenes](narrower-excuses.md). What each was narrowed to, and what then failed.
- [The sizes of the log's entries](sizes-of-entries.md). Why a long operation goes through the log in pieces, and why no call is refused for its length.
- [Views through the log](views-through-the-log.md). Making lost, repeated and late requests harmless without a compare-and-swap.
- [Voters and the feed: one way to catch up](voters-and-the-feed.md). Followers take a batched feed, and voters catch up by it too.
- [What a salvage takes](what-a-salvage-takes.md). Which table a salvage believes, when its names are in doubt, and how its save stands to earlier ones.
- [Where a node remembers its cluster](notes-for-a-successor.md). Where a node remembers its cluster.
- [Who may have the last copy](who-may-keep.md). Why the ready line warns of every silent node.
