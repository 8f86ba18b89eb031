# The journal

One page for each design decision: the problem, the options with their numbers, the choice, and the wrong
guesses. Each page's figures are from when it was written, mostly on a busy machine.
[Performance](../docs/reference/performance.md) has the present ones.

## The replicated log

It replaces the registry, and the pages on that, on membership and on restores.

- [Voters and the feed](voters-and-the-feed.md): followers take a batched feed, and voters catch up by it too.
- [Recovery](recovery.md): who begins a generation, what a seal stops, and a second recovery that wrongly called itself whole.
- [Beats and leases](beats-and-leases.md): one clock that stands still with the job, and four rules that the old scenes overturned.
- [Views through the log](views-through-the-log.md): making lost, repeated and late requests harmless without a compare-and-swap.
- [Names on the log](names-on-the-log.md): claims and publishes as entries, and readers that never write.
- [The log in the node](the-log-in-the-node.md): its thread and connections, refusals at a join, and sleeping for a lease.
- [Launchers on the log](launchers-on-the-log.md): one arbiter beside the launcher, and faults aimed at a leader.
- [Rolling restarts](rolling-restarts.md): why the ready line waits for repairs, and asks every member.
- [Stopping a node](stopping.md): why it first finds an heir for each group, and how a whole cluster still stops at once.
- [Placing by room](placing-by-room.md): half a store for a host's own workers, and backups that give way to last copies.
- [Who may have the last copy](who-may-keep.md): why the ready line warns of every silent node.
- [Hearing of a later generation](later-generations.md): what keeps a returning voter from recovering into a second cluster.
- [Going back to a recovered log](going-back.md): how a node that had applied lost entries returns with its copies.
- [Recovering only when it is safe, and freezing](freezing.md): why a wronged host is never merged back, and what the first design got wrong. It supersedes going back.
- [Recovery and freezing, checked by someone else](freezing-checked.md): three bugs, and a verdict on each changed test and judge.
- [Salvage](salvage.md): writing a save with no leader, no worker and no room.
- [A launcher replaces its arbiter](launchers-replace-their-arbiter.md), and [where a node remembers its cluster](notes-for-a-successor.md).
- [A job that can only be salvaged](jobs-that-are-only-salvaged.md): why no program chooses between a doubtful state and the last save; verdicts on the launcher's changed tests.
- [Repairs in few round trips](repairs-in-few-round-trips.md): a wait that was blamed on elections, and bundles of short values.
- [Reading the log](reading-the-log.md): eight faults in starting and stopping, and what held.
- [Simulating the log](simulating-the-log.md): a real log for seeds and a perfect one for searches.
- [Simulating `recover`](simulating-recover.md): an operator in the simulator, and the two faults that it found.
- [The simulator's excuses, and its lost scenes](narrower-excuses.md): what each was narrowed to, and what then failed.
- [Checking the log](checking-the-log.md): what the checker lacked, and the times of elections. [Earlier checks](earlier-promise-checks.md) were of the registry.
- [Reading the redesigns](reading-the-redesigns.md): verdicts on the changed fault tests, and one fault in fused sends.
- [Test changes for the log](test-changes-for-the-log.md): a verdict on each fault test and judge that the two redesigns changed.

## The client's rules

- [A call takes effect last](a-call-takes-effect-last.md): order in place of undoing, and what that gives up.
- [Holding what waits in a queue](holding-what-waits-in-a-queue.md): a spare for a dropped handle, and why `close` is not put off.
- [What Dask keeps has an owner](what-dask-keeps.md): a ticket that is named before it is made, and why exceptions have none.
- [A vacancy is not remembered](a-vacancy-is-not-remembered.md): four wrong answers about workers' names, and the shortcut behind them.
- [A load is a check](a-load-is-a-check.md): a cancel in place of spending and reopening, and a default deadline.
- [Never inside bytes](never-inside-bytes.md): why an object may not pickle its own handle in a call.
- [Class identity](class-identity.md): one copy of a class in place of digests, and code that names its Python.
- [Handles and elements](handles-and-elements.md): when `==` and `bool` of a handle raise.
- [Guessing pivots](guessing-pivots.md): two rules that need no guess, and why neither was kept.
- [Carried in the handle](carried-in-the-handle.md): why nodes know nothing of carrying, and how two full hosts swap.
- [Dask stops growing](dask-stops-growing.md): inner pickles, scattered tickets, the shuffle's fallback, and versions.
- [Reading the client](reading-the-client.md): four faults that a second reading found, and what held.

## The exchange, and scale

- [Where the time goes](where-the-time-goes.md): each phase of an exchange beside its limit, on sixty machines and on one, and why the last are last.
- [Fewer hops](fewer-hops.md): values that leave with their message, transfers on the loop, and what each kind of hop costs.
- [The CPU of a handoff](cpu-of-a-handoff.md): why the cores stay at 30, and a line of wake-ups that was removed.
- [Small savings in a handoff](small-savings.md): arrays by peer gained 1% of the loops, and the TLB flushes were an effect of stolen time.
- [Learned backups](learned-backups.md): one transfer for a plain put, its bounds, and what it does to the odds of loss.
- [Small values in a burst](small-values-in-a-burst.md): a flat profile, and four trials with no gain.
- [Full stores](full-stores.md): three rules that stalled short values beside a huge one, and two designs that lost.
- [Checking full stores](checking-full-stores.md): a huge put that short ones starved, and a verdict on each changed fault test.
- [One machine for a call](one-machine-for-a-call.md): a put's waits in the protocol, and deadlines by progress in place of a rate.
- [Cold handoffs](cold-handoffs.md): the CPU of a handoff at full load, its roofline, and why 21 cores needs another protocol.
- [Bursts](burst.md): ranks that step together: the load, its floors and its profile.
- [Admission](admission.md): who gets room, as one part of the protocol.
- [Short puts](short-puts.md): one call, bytes on the link, and why no room is leased ahead.
- [Sealing drafts](sealing-drafts.md): cold addresses until the seal, then warm pages.
- [Passed-over bodies](passed-over-bodies.md): a long message that stayed in the store.
- [Shorter stripes](shorter-stripes.md): stripes from 4 MiB, and why not eight of them.
- [Polling](polling.md): who spins with `--poll`, and what it gains.
- [Sending a put](fused.md): how a put's future travels, delivery with a pin, and why delivery by the backup was not kept.
- [Many values](many-values.md): every long pass in slices, and what still grows with the load.
- [Direct delivery](direct-delivery.md): a message goes in one datagram, and its copy takes the old way. What that gains, and where it lost.
- [Reading direct delivery](reading-direct-delivery.md): four faults that a second reading found, one of them a leak.
- [Deputies](deputies.md): a third host keeps the mail that is slow to arrive, and forwards it if its sender's host is lost.
- [Safe mail](safe-mail.md): how a sender knows that a second host has its mail, who the deputy is, and why long bodies go ahead. It supersedes the first deputies.
- [Safe mail, checked by an outsider](safe-mail-checked.md): four bugs, what held, what `dumps` and `publish` now cost, and a verdict on each changed test.
- [Removing direct delivery](removing-direct-delivery.md): what gave the full load its rate back, and the trials that did not.
- [Room ahead](room-ahead.md): why no room is leased, and reused pages are made huge instead.
- [Cold hops](cold-hops.md): where one exchange's microseconds go, through each interface.
- [Page tables](page-tables.md): a protection key in place of `mprotect`, huge pages, and eight stripes.
- [One sum](one-sum.md): one keyed sum for a piece, which gained far less than we thought.
- [Overload](overload.md): why a failure among hundreds of hosts fed on itself, and the rules that stop it.
- [Hundreds of machines](hundreds-of-machines.md): 256 lose a rack, 10,240 workers lose a host, and the judge misread their clocks.
- [Opening groups](opening-groups.md): an owner opens a group with no leader, and the log records it later.
- [Cheap views](cheap-views.md): what made views in an all-to-all, and 2,000 simulated hosts.
- [Reading bursts and overload](reading-bursts-and-overload.md): a late expulsion, and two weak tests.
- [Reading groups and sums](reading-groups-and-sums.md): a second reading of those, and three faults with one cause.
- [Many hosts](many-hosts.md): what went from all to all, and how 512 nodes collapsed on busy cores.
- [Checking calls](checking-calls.md): a second reader's trials of deadlines by progress and of shuffles, and why two tight seeds were slow.

## The protocol

- [Listing or weights](listing-or-weights.md): why an owner keeps the holders' names and not a count, and what batching buys.
- [The batching window](batching-window.md): why it is 250 ms, and when a large value skips it.
- [Covering a handoff](covering.md): why a node, and not a worker, has to be listed, and why a stand-in must be acknowledged.
- [Keepers that stay in sync](in-sync-keepers.md): never losing the state, in place of rebuilding it. It replaces the pages on keepers, new backups, losing both and settling.
- [Repair before expulsion](early-repair.md): who may call a host silent, and who chooses its replacement.
- [The protocol in parts](protocol-parts.md): private state, one context, and one place where effects leave.
- [Keepers and copies](keepers.md): one list of keepers and one way to pull, in place of four mechanisms.
- [A new backup that never answers](new-backups.md): which backups can be replaced, and three ways to get that wrong.
- [What a failed host costs](repair-figures.md): ticket calls and second deaths, before and after repairs began early.
- [A suspended job](suspension.md): one clock that stands still, and the one thing that must not use it.
- [Membership](membership.md): polling leases, and where 30 s really falls.
- [Losing both keepers](losing-both-keepers.md): how contents and open tickets come back with a value.
- [Nests](nests.md): why the holder of a container holds all that is inside it, and what that costs.
- [Settling](settling.md): which returning keeper to believe about open tickets.
- [Memory for each handle](bookkeeping-memory.md): hash tables that are mostly empty, what a heap profile added, why it crept, and three allocators side by side.
- [CPU for each handoff](handoff-cpu.md): already under 4 µs, and a B-tree that lost.
- [The registry](registry.md): compare-and-swap in a directory with no locks, and in etcd.
- [Not trusting the registry](sealed-registry.md): seals, stalling in place of stopping, and restoring from what the nodes remember.

## Moving and keeping bytes

- [How a worker talks to its node](worker-transport.md): rings against a socket, and three ways to copy a put in.
- [A handoff's cache misses](cache-misses.md): a small regression, reading ahead, and a search for slow turns.
- [The store](store.md): reusing warm pages, and still giving memory back.
- [Spilling](spilling.md): files with no name, past the page cache, and the figures beside Ray.
- [Unreadable copies](unreadable-copies.md): mending one, and who may say that a value is lost.
- [Scrubbing](scrubbing.md): reading spilled copies in the background, and copies that are kept but don't count.
- [Warm memory](warm-memory.md): pages and mappings that wait for the next value, and backups that do not rotate.
- [A sound interface to the arena](arena-interface.md): two `unsafe` ways in, and what types can and can't say about shared memory.
- [A worker that is paused in a call](paused-workers.md): taking its room back, although it may yet write or read there.
- [Bulk transfer](bulk-transfer.md): page faults, why `sendfile` lost and then won, and going round a silent source.
- [The backup of a long put](long-puts.md): telling one that has stopped from one that is slow.
- [Detours](detours.md): forwarding whole connections round a broken pair, and expelling a host that reaches only the registry.
- [Several streams](stripes.md): stripes, the sizes beside Ray and MPI, and how RDMA would fit.
- [Slow hosts](slow-hosts.md): trials against another peer, so that a slow host is gone round and a slow network is left alone.
- [Four hosts, and one of them silent](four-hosts.md): stores that were full, a backlog that stopped everyone, and bytes that went twice.
- [A value that everyone fetches](broadcast.md): passing it on from host to host, chunk by chunk.
- [The 1 MB exchange](exchange-latency.md): where the wait at full load goes, and what shortened it.
- [The workers' CPU](workers-cpu.md): nine small changes that win back half of what a handoff had come to cost more.
- [A node's loop](node-loop.md): what made four nodes fast, what did not help sixty, and where a handoff's microseconds go.
- [Winning back the 1 MB exchange](small-transfers.md): it was wake-ups more than the seal, and what saved them did not pay at full load.
- [Aimed puts](aimed-puts.md): one transfer that both saves and delivers, in place of two guesses.
- [Fetching ahead](fetching-ahead.md): guessing from the line of code that made a put. Removed.
- [Sending ahead](sending-ahead.md): answering a pull before it is made, and measuring a small gain in much noise.
- [TLS](tls.md): authenticating from one secret, arrays in the clear against encrypted, and what the main job paid.
- [Huge pages](huge-pages.md): a safeguard that had switched them off.
- [Published names](published-names.md): a record and a ticket that can't change in one step, a fence with no transaction, and restoring from the keepers.
- [Mended containers](mended-containers.md): how `publish` saves a lost value again inside a container.
- [Slabs](slabs.md): who gathers a halo, masked arrays, and a lazy dataset with nothing to open.
- [Carrying](carrying.md): when a fetched value should travel with its handle.
- [Slack](slack.md): letting handles that are in no hurry share packets and wake-ups. Removed.

## Streams and teams

- [Streams](streams.md): one state machine in the log's table, who waits where, and its checks.
- [A team's writer](team-writer.md): one value for each rank and step, gathered by a thread of rank 0.
- [Plans of blocks](plans-of-blocks.md): one kind of plan for periodic axes, blocks and folds.
- [Joining a team](joining-a-team.md): how ranks that were launched apart meet under a name.
- [Crates above the client](crates-above-the-client.md): what left the core, and what had to stay.
- [Checking streams](checking-streams.md): a recorder of writers, readers and plots under faults, and five bugs outside the table.
- [Checking teams and steps](checking-teams-and-steps.md): what an outsider broke in the writer.
- [Checking pushes and learned backups](checking-pushes-and-learned-backups.md): slow links, full and expelled receivers, and two bugs in short turns.

## Languages and tools

- [Real sites](real-sites.md): what a job's settings did to the nodes' step, and how a rank finds its node.
- [Other libraries' arrays](other-arrays.md): private mappings, four ways to make a JAX array, NumPy 1, and the wheel's C library.
- [One conversion](one-conversion.md): how any object's elements are taken, exact fill values, and why nothing is unpickled on trial.
- [The order of a row](order-of-a-row.md): arrays that are contiguous both ways, and the views that no rule can tell apart.
- [Arrays that span hosts](arrays-that-span-hosts.md): why a plan sends one aimed value to each host, and the transpose beside `Alltoallv`.
- [Reading arrays and saves](reading-arrays-and-saves.md): their promises under kills and pauses, and seven faults.
- [Keeping teams in step](teams-in-step.md): when a collective call is over, what ends a team, and what only a program can know.
- [A team's identity](team-identity.md): matching teams by counting, and the spare teams that can't be told from correct programs.
- [Teams: a local rule, one series of calls, and a name](naming-teams.md): why a rank with an unused team stops by itself. It supersedes matching by count alone.
- [A thread keeps an isend moving](moving-isends.md): why a short message was not enough, and why no body is put.
- [Checking the rule for teams](checking-teams.md): what was tried, and a verdict on each changed test.
- [Saves in doubt](saves-in-doubt.md): why a load is refused when two histories leave the same directory, and the port in the lock's file.
- [Trying saves in doubt and salvage](trying-saves-and-salvage.md): what held, what could not be narrowed, and a verdict on each changed test.
- [A stored object does not depend on a file](lazy-objects.md): lazy objects, buffers, and pickles that no reader can load.
- [Checking the rules on values](checking-the-rules-on-values.md): what a second model broke, and what held.
- [Nine bugs that seemed beyond a fix](what-stays-unfixed.md): each attempt to break their arguments.
- [A child waits for no thread](a-child-waits-for-no-thread.md): what a fork finishes first, and what its child leaves alone.
- [Late parts and small loads](late-parts-and-small-loads.md): why the inbox lets go of a dropped team's parts, and a tenth off loads of small values.
- [Sixteen megabytes](sixteen-megabytes.md): where that exchange's time goes, beside its roofline.
- [A save's lineage](lineage-of-saves.md): what a save may remove, and what a load takes.
- [A save carries its history](histories-of-saves.md): version vectors in place of guesses at which save follows which.
- [A job's last save](last-saves.md): every host tries, and a wrong guess about `srun`.
- [Saves](saves.md): who writes a save, how a load publishes all or none, and which signal reaches `moorings run`.
- [Python messages](python-messages.md): four ways to find the handles in a body.
- [Classes in a message](python-classes.md): dataclasses, named tuples and NumPy scalars without pickle, and with its results.
- [C and Fortran](c-and-fortran.md): why a handle is a number and not a pointer.
- [Handles over MPI](handles-over-mpi.md): addressed tickets against open ones.
- [Dask](dask.md): who holds a handle that may be loaded twice, or never.
- [A local cluster](local-cluster.md): leaving nothing behind, however its launcher ends.
- [Notebooks](notebooks.md): stopping the cluster of a cell's last run, and where cloudpickle alone is wrong.
- [Choosing a message](choosing-a-message.md): back-pressure when messages are passed over, when a dead sender has nothing more to say, and taking over a name.
- [asyncio](asyncio.md): one copy of each call, on a stack of its own, against a thread for each.
- [Launching](launching.md): where a batch job's registry lives.
- [Watching](watching.md): seeing who holds the memory, and what a look costs.

## Knowing that it works

- [What the fixes cost](what-the-fixes-cost.md): the full load before and after, and where fixes caused bugs.
- [Tests that fail now and then](rare-failures.md): running the suite on too few cores, and the bugs that it showed.
- [Model checking](model-checking.md): every order of steps in small clusters, and what the bounds leave out.
- [Random walks](random-walks.md): longer histories through the same model, which found what the simulator could not.
- [The simulator](simulation.md): a whole cluster from a seed, and its oracle.
- [Checking from outside](checking.md): judging the promises from what real workers saw.
- [The audit](audit.md): every promise, what checks it, what that found, a trial as a new user, and what is still unchecked.
- [The second audit](audit-second-round.md): the promises, judged again from outside after recovery was rewritten.
- [Attacking the threat model](security-review.md): each claim, what was tried against it, and the four that did not hold.
- [Garbage](garbage.md): attacking real nodes while honest workers carry on.
- [Suspicions](suspicions.md): what became of each.
- [The scripts of the first 111 bugs](first-scripts.md), run again.
- [Changes to tests](test-changes.md): whether each is as strict as before.
- [The tests that changed with the in-sync rules](test-changes-recovery.md): a second reader's verdicts, and what was restored.
- [The tests that changed with sick hosts](test-changes-sick-hosts.md): the same, with what was repaired and what was left.
- [The harsher mix](harsher-mix.md): finding its plan again, and its runs with in-sync keepers.
- [The order of the tests](test-schedule.md): what `make test` runs side by side, and what it keeps apart.
- [Any machine](any-machine.md): a test that compared a spin with a sleep, and what two cores leave out.
- [Loom](loom.md): the ring and the store in every order of their threads, and twelve bugs planted to test that.
- [Releasing](releasing.md): a wheel with no container, nodes of different versions, and the site.
- [The promises' last exceptions](exceptions.md): what "final" can mean, tickets that nobody got, and what no design can know.
- [The numbered bugs](bug-list.md): a page for each that reviews of the code have found, and [what the fixes cost](what-the-fixes-cost.md).
- [Every promise](promise-list.md), with its last verdict under faults.
- [The promises, after safe mail and moving backups](promises-after-safe-mail.md): six runs under faults with no breach, what they left out, and a verdict on the judge of random histories of saves.
- [The promises, after pushes and learned backups](promises-after-pushes.md): ten runs under faults, with steady consumers and streams, and no breach.
- [What the manual admits](admitted-limits.md): which of its limits are bugs.
- [Making way](making-way.md): groups that move, so that a repair fits.
- [Overdrafts and moves](overdrafts-and-moves.md): a repair may go beyond `--memory`, and backups leave full hosts. It supersedes making way.
- [Shuffles](shuffles.md): random moves for a repair that is stuck, and the layouts that no rule can repair.
- [Checking the overdrafts and the moves](checking-overdrafts-and-moves.md): four bugs, and the judge of room.
- [`make test` in lanes](test-lanes.md): where its 37 minutes went, and what now runs side by side.
- [Nine seeds that failed](unread-joins.md): one id for two nodes, and three joins that the simulator's judge misread.
- [Narrowing what the judges excuse](narrower-excuses.md), and what is still wide.
- [Earlier bugs](bugs.md): each one, with the run that showed it.
- [Measuring](measuring.md): making a load that does not flatter.
- [A second full load](second-load.md): one written without sight of the first, and timing every kind of handoff.
- [Figures with direct messages](figures-with-direct-messages.md): every run of four series, in which the p99 at full load gained nothing.
- [Earlier figures](earlier-figures.md): release 0.2.0, and the builds between it and those series.
- [The first round's figures](first-round-figures.md): every series up to 84e6679.
- [The second round's earlier figures](second-round-figures.md): the series before the release's own.
- [The baseline](baseline.md): the figures of the first build that worked.
- [Separate machines](separate-machines.md): the load and the faults across a real network.
