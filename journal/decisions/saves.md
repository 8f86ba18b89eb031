---
topic: Languages and tools
summary: "Who writes a save, how a load publishes all or none, and which signal reaches `moorings run`."
---

# Saves that outlive the cluster

A job's results ended with its cluster. The guide's answer was 30 lines that fetched everything into one process and wrote one file. That can't take a field that is larger than a host,
and each user would have had to get its races right.

## Who writes

| option | verdict |
| --- | --- |
| The node, from its store | Not built. A shared disk can hang for minutes, and a panic on any of a node's threads aborts it. The node would also need new rules for holding values, and to understand nests and descriptions. |
| The job's own workers | Not built. There are none when `moorings run` saves, and some hosts never have any. |
| A **scribe** on each host: an ordinary worker, in a process that the node starts | Chosen. Starting four and hearing from them takes 6 ms. Handles, messages and `watch` already say what happens when anybody dies. |

The caller's side is a worker of its own too, on a thread of its own. So its messages don't mix with the program's, no disk holds up an event loop, and a timeout only has to close it.
Any scribe can do another's share, so a lost host costs only time.

No node knows of nesting, and that paid off twice. The employer walks the nests without fetching them, and sends each value with no nest, so a chain of N containers costs N handoffs and not N².
In a load, the scribes put every value alone and in any order, and the employer makes the containers afterwards.

## One index, and all or none

A lookup can be outrun by a publisher, and a save of many busy names nearly always would be. It lists the editions at one index, holds what it can, lists again, and reads only those that have changed.
Lingering, which was for one name, can now be asked for all. Freezing the names would have stopped the workers.

Publishing one name at a time and undoing that after a failure is not all or none: a reader sees half, and a killed loader undoes nothing. So each name of a load is an ordinary
transaction that waits before its commit, and one entry commits the set. The model and the simulator make no sets. A protocol test and tests with real nodes do.

Trying the limit of 50,000 names found an older fault. Ending a published ticket searched its whole group. Loading 12,000 names over themselves held up a node for 11 s, and 50,000 had it expelled.
With an index by ticket, 50,000 load in 4 s, and the old ones are freed 3 s later.

## The format

- JSON and CRC-32, because Python's own library reads and checks both. It shares no type with the wire. A name's object and a pickle's layout are stored as they are, so those are now frozen, and the committed save guards them.
- A file for each value, so that `np.load` needs no offset. That is the cost below for tiny values.
- Rust can't read a pickled dtype, so at first NumPy saw a structured array as opaque records, and a masked one not at all. Python now ends such a description with the header's text.
- The rename makes a save whole, and not the lock, which some shared disks lack.

## Which signal reaches `moorings run`

Jobs in the tests' real Slurm, with `--time=3` and `srun` as the command:

| | what happened |
| --- | --- |
| `--signal=B:USR1@120`, with `exec` | It reached `moorings run`, then `srun` and the rank. Saved. |
| `--signal=B:USR1@120`, with no `exec` | It killed the shell, and Slurm ended the job. Nothing was saved. |
| `--signal=USR1@120` | It reached only the steps. The rank died, and nothing was saved. |

The last was the form that our own guide gave. The nodes are a step too, so the supervisor now leaves a mark beside its socket, and `moorings run` saves if it finds that.
The test sends the first and the last with `scancel`.

A directory that the hosts don't share failed only when the job ended. Now every host tries it at the start.

## Times

`bench/saves.py`: four hosts on eight cores of a busy machine, with one virtual disk and ext4. The plain processes sync, and read from a cold cache. Times are in ms, as the median and range of three runs, or from one run in the last row.
The target was 1.5 times.

| values | | Moorings | plain, a file a value | ratio | plain, a file a process | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 16 of 64 MiB | save | 657 (637 to 706) | 522 | 1.26 | 540 | 1.22 |
| | load | 460 (451 to 481) | 425 | 1.08 | 408 | 1.13 |
| 1,000 of 1 MiB | save | 801 (796 to 860) | 674 | 1.19 | 511 | **1.57** |
| | load | 650 (629 to 724) | 590 | 1.10 | 392 | **1.66** |
| 10,000 of 4 KiB | save | 489 (440 to 562) | 498 | 0.98 | 24 | **20** |
| | load | 314 (283 to 349) | 94 | **3.3** | 23 | **14** |
| the same, each with a name | save; load | 984; 751 | 498; 86 | **2.0; 8.7** | 19; 25 | **51; 30** |

Loads of tiny values miss it. Each is also a put with a backup, a handoff and a ticket's entry, which together take about 60 µs of the nodes' loops.

| tried, for that load | its step of reading and putting, ms |
| --- | --- |
| Ordinary puts. Past the allowance, each took a round trip and a mapping. | 356 to 374 |
| Through the ring, with the disk reading ahead. Kept. The two were not timed apart. | 274 to 299 |
| 1, 2 or 4 tasks at once for each scribe, and not 16, so that more backups go on the link. A wrong guess. | 283 to 364 |

Packing tiny values into one file should remove most of the save's 20 times, but not the load's 3.3. It was not built, since they would no longer be `.npy` files.

## The corners

These are too fine for the manual.

- A save or a load has every host do a share. If another host is lost meanwhile, the rest do its share once it is expelled. They also do if it can't write, has no room, or gets nowhere for 30 s while another has finished. While either runs, `workers()` has one more worker on each host, and one in this process.
