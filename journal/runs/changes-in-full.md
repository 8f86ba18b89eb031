---
topic: Knowing that it works
summary: "Every fix and gain that the changelog listed up to commit dfe92152, before it was shortened."
---

# The changes in full

[The changelog](../../CHANGELOG.md) now has only what a user would notice, and the upgrade steps. These are its earlier lists.

## From 8aeee3aa to dfe92152

### New

- Streams: `worker.writer` and `worker.reader` give a named, ordered, bounded list of items, with cursors that outlive their readers. One serves as step-by-step output, a live view or a work queue, in Python, asyncio, C and Fortran. `status`, `ls`, `why`, `top`, the page and the metrics show them. `save`, `load`, `salvage` and `run --checkpoint` take them, with their cursors and states.
- `team.writer` adds one item to a stream for each step of a team, and a rank waits only for its copy. Ranks in Python, C and Fortran can share one writer. In the example, a Fortran model feeds Python ranks that write Zarr.
- A plan can wrap round with `periodic=`, and `team.plan_blocks` gives a rank any number of boxes. `Team.join` makes a team of the workers that wait under a name. C and Fortran have all three.
- `moorings bench` has the loads `bound`, `full`, `queue` and `stream`, and divides an exchange into its phases. `make compare` includes ADIOS2's SST, and `make compare-streams` times a team's writer beside it.

### Faster

- A plain `put` moves its bytes once when its worker's values are fetched in a steady order, since the host that fetches them becomes their backup.
- Once the values from a line of code are being fetched, later ones of 32 KB to 4 MiB leave with their first message.
- A node that has little mail moves values of up to 2 MiB with fewer changes of thread, and `--poll` takes one of its cores in place of two.
- Exchanges of up to 4 MiB no longer stall beside a put or a fetch of a gigabyte in a full store. For that they may take the store beyond `--memory`, by an eighth of the large value and at most a sixteenth of the store.
- A busy node sends what a put is waiting for ahead of its other output.
- Arrays of over 4 MiB are sent from the store's own pages, and are summed while they are copied in.
- Long values keep their huge pages on virtual machines whose fresh memory is slow. Fresh huge pages cost less, and a store brings them in ahead of a burst.
- Receiving a plain dataclass, a named tuple or a NumPy number runs no Python code.
- Filling a halo in place no longer copies the inside of the tile.

### Mended

- No put, fetch, long message, lookup or ticket fails for time while its bytes, or the work ahead of it, are moving. One that is stuck ends after `expel_after` plus 15 s, whatever its size.
- A `lookup` no longer waits for a repair. A repair that another call waits for goes ahead of others, and puts go round a backup whose link many hosts share.
- A full host moves away the values that its workers have put and handed on or published, so uneven producers no longer get `StoreFull` in a cluster that has room. An eighth of each other host is kept for its own workers.
- A busy host in a broadcast no longer sends those behind it back to the source for part of a value.
- A host's name may have several addresses, of which some drop packets.
- A worker with a memory limit of its own is no longer charged for the store's pages.
- Freed memory stays free on hosts whose `transparent_hugepage/shmem_enabled` is `always`.
- A repeated `put_global` raises its put's error even if that came between two tries. A slow put of over half a store no longer starts again and again.
- A `save` no longer waits 15 s for a host that has just left.
- The default `--memory` leaves out reserved huge pages and the NUMA domains that a cpuset forbids, and fits a strict commit limit.
- Messages always go through the nodes, so no worker opens a UDP port. That, and a cheaper `send` and `recv` in Python, give the full load its rate back.
- A sent message outlives its sender's host once it is safe. That now also holds for long messages, for any amount of short ones, and for those behind a sent future.
- `publish`, `dumps`, `close` and a normal exit (Python, C and Fortran) wait until the worker's earlier messages are safe.
- A drain or stop also waits for the messages that the host keeps for a silent one, until another host has them.
- A sent future whose host is lost first arrives as a handle that raises `NotSaved`.
- `PeerGone` no longer waits for a silent host that has none of the sender's messages.
- `moorings recover` goes on only if that is safe, and otherwise says what to do. `--force` takes your word for it. If every host answers, there is no doubt to accept.
- A host that was wrongly declared dead, or left out by a forced recovery, never destroys a last copy. It freezes until you salvage it. `status`, the page, the metrics (`frozen_nodes`) and ready lines say so.
- After a group is lost, `status` says that the number of lost values is unknown, with the least that it can be, until `moorings recover --accept`.
- A new page gives the steps of a recovery.
- `moorings run`, `moorings up` and `LocalCluster` replace an arbiter that has ended, and the job goes on.
- A `--checkpoint` job whose log is lost or in doubt at its end writes its names to `DIR/salvaged-ID`. The directory loads again once you have renamed or removed that.
- Suspending a launcher, as by Ctrl-Z or LSF's SIGTSTP, suspends its nodes, so its workers are not expelled.
- `moorings run --checkpoint` saves a job that its batch system ends, whichever signal that uses, and its nodes outlast them all.
- A worker whose process uses the processor is not silent, so a rank that is bound under `SCHED_FIFO` is not expelled.
- `--hostfile` reads LSF's files of affinities and ranks, PBS's `exec_host` and Slurm's `host*4`, and refuses IPv6, UTF-16 and any word that is no host.
- `HYDRA_BINDING` no longer binds each node to one core.
- A node with a fixed port remembers its cluster through a reboot, in `~/.local/state/moorings` or `--state-directory`.
- systemd's cleaner of `/tmp` leaves a running cluster's folder alone.
- A repair that fits nowhere goes beyond `--memory`, as far as the host and the job have memory free. So do a stopping node's last copies. With no memory free, other values change hosts to make room.
- Backups move from a host that they fill to emptier ones, so hosts that are added to a full cluster are used.
- Of two puts on default memory that wait for each other's room and can't give way, one raises `StoreFull` at once, and the other is saved.
- A `load` of a directory is refused, and lists the paths, if it would leave out a save that may be another dataset. It used to leave that out.
- An upgraded `--checkpoint` run renames its older save of version 1 to `aside-N`.
- On a disk with no `flock`, a job is refused while a save there is suspended. It used to start from the save before.
- `moorings salvage DIR` writes a save from a cluster that has no leader, or from a frozen node.
- `Team(worker, ids, name=...)`, Fortran's `moorings_team_up(..., name=)` and C's `moorings_team_up_named`. A team with a new name always works.
- A team that a rank leaves unused can no longer mix two steps or fields. It and later teams of its name are refused on every rank.
- A team's calls and its plans' runs form one series, so ranks that are out of step raise `Refused`, and no longer wait for each other.
- A plan refuses a halo such as `-1:5`, which used to come back empty.
- A thread keeps an `isend` moving, so a plan's run may come before its wait. A send or collective that MPI refuses no longer keeps its values, and Fortran's send reports it.
- `team.recv` follows mpi4py's `recv_mprobe=False`.
- `put`, `send`, `dumps` and `publish` read xarray's lazily opened objects and Dask's arrays, so that nothing stored depends on a file. Other lazy objects are refused.
- A `memoryview` keeps its format and shape.
- An object whose pickle does not fit its class's `__new__` or `__init__` is refused, and not confirmed.
- `str` of a handle to a number or a text gives that element, and `handle != handle` no longer hides a NaN.
- A pool that is terminated, or an executor that breaks, lets go of its unread tasks and results.
- A first `send` of a named tuple no longer raises `KeyError` beside a thread that collects garbage.
- A handle that DLPack can't export raises an error that is also a `BufferError`.

## From cf8c3f30 to 8aeee3aa

- A node that is asked to stop first hands over its last copies.
- Spilled copies are checked in the background, at up to 64 MB/s. Those on a disk that fails or hangs don't count, and are made again elsewhere.
- Backups leave half of a store to its own workers while other hosts have room, and give way to a stopping node's last copies. `status` says when all of a value's copies are in one rack.
- Groups move to make way for a repair that fits nowhere, and move back after a drain that found no room. `status` does not count on a late host's room.
- Two hosts on default memory no longer wait for each other's large `put`. Senders to a silent host are held back before their new values fill the store.
- A name that a recovery restores holds its values. A ready line waits for any node that is stopping.
- A node that a recovery left out comes back with its copies. Those repaired in lost entries count if it is back before the earlier keepers are all dead or one of them returns.
- Nodes that restart together can always be founded anew.
- A save removes only what it descends from, and `run --checkpoint` keeps trying its last save. Its nodes outlast Slurm's `--signal=INT` and `HUP`.
- Under Slurm, `moorings run --host-list` no longer holds up the job's steps, and it and `--hosts` size their nodes for the job.
- `moorings up --join` tells the cluster when its last node dies.
- A team's calls are numbered, and an error that could put its ranks out of step ends the team.
- Dask holds the handles in exceptions, plugins, actors' calls and shuffles on disk, and leaves a dataframe's handles as they are. A long list of names expels no worker.
- A message with handles leaves its host at once, which takes more of the nodes' CPU. One to a silent host also goes to a third, or a fourth if that is silent or full, and so outlives its sender's. `--ticket-ttl` does not end an MPI team's messages, or Dask's.
- A quick `fire_and_forget` task lets go of its arguments. Under Slurm, `run --checkpoint` saves after a SIGTERM though Open MPI has a launch agent of yours. It refuses a list of hosts for Open MPI if Python's path has a blank; leave the list out.
- A handle is held while it waits in a queue, a pool or an executor, and a message that its receiver could never take is refused.
- A pool with `maxtasksperchild` holds the handles in its `initargs` for later children. A task that can't be sent for one handle frees its others. Dask's plugin can be unregistered and attached again.
- A job's launcher is given a token for the start, and not the secret. A node on default memory stays within its limit.
- C and Fortran read a body that has one list of handles twice. `moorings_mpi_recv` keeps a message that it can't load for now. Tensors keep `channels_last`, and SciPy can solve with fetched pivots.
- A child that is forked during a call no longer hangs, and a `recv` that is short of memory raises `MemoryError`.
- Nothing restarts a wait, so a put behind a sent one waits 20 s for room, and `watch` keeps to a `timeout`. A call by name, `published` and `connect` wait for a leader for all of their `timeout`.
- `moorings run` reads hosts that are parted by blanks, and works in a job that a rank submits. The commands escape control characters in names.
- Tensors of `uint16` and the 8-bit floats can be in messages and names, and can have attributes. Named tensors keep their names. `moorings.xarray.store` reads lazy coordinates that have an index.
- A fetch or a long message that begins just as a detour is found no longer waits 5 s.
- A team's call that is repeated raises what failed its put. A `drain` that can't begin for want of a leader says so. `--hostfile` passes over Open MPI's comments.
- `np.array_equal` raises for an xarray object that can't be read, and a Fortran run in place on a component can be repeated.

## From 358d5260 to cf8c3f30

These are the changes since commit 358d5260. The nodes keep one replicated log in place of the registry, so a cluster needs no etcd. The client has simpler rules. Arrays can span hosts, and checkpoints can outlive the job.

- **Arrays that span hosts:** `GlobalArray`, `fetch_parts`, and plans that move a field between decompositions, in Python, C and Fortran.
- **Saves:** `moorings save`, `moorings load` and `moorings run --checkpoint`. Their format will open in every later release.
- **PyTorch, JAX and other libraries' arrays** are stored as arrays, and fetched with no copy. `fetch(writable=True)` gives an array that you may change.
- **Voters:** one that dies is replaced within seconds, and `moorings recover` is for the loss of most. For rolling restarts, a node's ready line waits for repairs, and warns of silent hosts.
- **Speed:** short messages go straight between workers, small puts take one call, and long values move on several threads. `send` takes the future of `put_async`, and `--poll` trades cores for time.
- **Scale:** above 64 hosts, nodes connect only to the peers that they work with, and a failure or an overload no longer feeds on itself. A node does not stand still over millions of values or handles.
- **C and Fortran** come in the wheel, with `moorings flags`. They gain `moorings_iput`, `moorings_ifetch`, `moorings_wait` and `moorings_fetch_into`.
- **`moorings run`** works from Slurm 20.11, in jobs that ask for GPUs or are heterogeneous, and under Open MPI 5. Host lists take ranges such as `c[01-16]`, and paths a leading `~`.
- Moorings installs no tracing, audit hook or signal handler. Two full hosts never wait for each other. `--ticket-ttl` ends tickets whose bytes were lost.
- **Fewer faults.** Those of the registry, such as a rollback that brought old names back, are gone with it. A wrong MTU does not stop messages,
  a drain that an expulsion cuts short is undone, and a failed `put_async` of a container lets go of its contents. Some faults of interruptions and pickles are not fixed, but refused or outside the narrower rules below. These remain.

## 0.2.0

You gain a wheel, aimed puts (`to=`), `fetch_async`, parts of arrays, tags, watches, published names, `moorings.aio` and `moorings.xarray`, and the flags `--copies`, `--reserve`, `--spill-directory` and `--encrypt-values`.
Nodes speak TLS, copy a silent host's values within seconds, and go round cut links and slow hosts.
