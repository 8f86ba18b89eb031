---
topic: Moving and keeping bytes
summary: "Nine small changes that win back half of what a handoff had come to cost more."
---

# The workers' CPU for a handoff

## The problem

With the simpler client and the log, `counts` on 60 nodes had its workers on 15.7 and 16.0 cores, against 13.9 at f7ed91f. That is 10 µs more for each handoff, on a machine that is full.
A skeleton of rings and wake-ups takes 22 µs for the two workers, with the benchmark's own Python. **About half of the 10 µs is won back, and we are still at twice that floor.**

## How it was measured

The machine was shared, lost time to its host, and has no counters of instructions. One build took from 33 to 68 µs, from minute to minute. So builds ran **at the same time,** three to five of them,
from one benchmark and one seed, and only differences within such a set count:

```
counts --nodes 6 --workers 100 --puts 46 --values 3000 --handles 297000 --exchanges 4 --duration 8
```

Each worker keeps its rate of 200 a second. The figure is the run time of all the workers' threads, from `schedstat`. The extensions were built as for a release, and the nodes without LTO.

Two other ways failed. Without LTO the extension takes 18 µs and not 12, which hides everything else. And eleven builds at once starved each other, so each batched its wake-ups differently and the steps were lost in that.

## What was found

No one thing. A worker sleeps about once for each handoff, and wakes with cold caches. So the profile is flat, and whatever is touched costs a miss, however little it computes.

| µs for a handoff, by `perf`, in one set | f7ed91f | before | after the first eight changes |
| --- | --- | --- | --- |
| Python, with the benchmark's own | 27.1 | 29.3 | 28.1 |
| the extension | 9.5 | 12.1 | 10.8 |
| the kernel | 6.5 | 7.8 | 6.9 |
| the C library | 3.5 | 4.3 | 3.3 |

Under `strace`, ten workers made 21,000 system calls where f7ed91f made 6,700. The extra were `gettid`, `getpid` and `fstat`.

## Each change

Each is against the one before it, in two sets of 42 to 52 µs. **Under about 0.6 µs is noise,** so only the first and the sixth show by themselves in both.

| change | µs saved | what else shows it |
| --- | --- | --- |
| `send`, `recv` and `recv_many` are native, with no Python function that passes the arguments on. | 1.2, 1.5 | |
| `Message.body` is a slot, and not a getter. | 0.2, 0.8 | |
| A thread remembers whether it is the main one, until it forks. | 0.6, -0.4 | Two system calls fewer for each call that may wait. |
| The doorbell is known by a brand. | 0.3, -0.2 | One `fcntl` in place of three `fstat`s, for about one wait in three. |
| A receiver's latest sender lies beside it, and not in a map of its own. | 0.1, 0.6 | |
| Three allocations fewer. | 0.6, 1.0 | |
| An id is not parsed at each send. The lease on names now lapses while nobody uses one, so a slow path had become the usual one. | 1.1, 0.2 | `parse_id` and its formatting had 0.6 in the profile. |
| Peers' texts lie in their table. It costs about 40 bytes for each place there, and saves an allocation for each peer. | 0.1, 0.1 | `memcmp` fell from 0.7 to 0.35. |
| A quiet heartbeat checks its descriptors once. | 0.4, -0.1 | Its thread's own time fell by 0.03, both times. |

| all together | f7ed91f | before | after |
| --- | --- | --- | --- |
| first set | 40.9 | 48.0 | 43.7 |
| second set | 35.5 | 42.5 | 39.2 |

The full load was not run on these.

**The brand.** [Bug 150](../bugs/150-reused-descriptor-numbers.md) asks that we never write to a number that the program has closed and used again. All eventfds have one inode, so the socket stood witness.
Now the doorbell's `F_SETSIG` is a signal that the C library keeps for itself, and one `F_GETSIG` tells it from any file of the program's, even if only that number was closed.
All of a node's workers share the setting, so one that changed it on purpose would silence the rest. It could do that already, by filling the counter.

## Tried, and not kept

| | µs saved | why not |
| --- | --- | --- |
| Fat LTO, and one unit of code for every crate | 1.2, 0.5 | It changes the whole workspace's release build, and the nodes were not measured so. It is the next thing to try: `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. |
| Laying the 116 hot functions side by side, with the linker's `--symbol-ordering-file` | 0.9, 0.7 | They lie on 81 pages, against 68 at f7ed91f, and we had guessed at 3 µs or more. The list comes from a profile, and goes stale at every change. |

**Wrong guess.** The three `fstat`s were the first suspect. Removing them saved nothing that could be measured.

## What is left of the 3 µs

- 0.6: a worker beats eight times a second and not twice, so that a silent one is expelled in time.
- About 0.4: the look for a signal before a `send` or `recv` takes effect.
- The rest is spread over the first touch of many small functions, such as those that can put a message back.

Over half of a worker's time is the interpreter's, and the extension's is a fifth. So no local change reaches the floor: it takes fewer wake-ups.
The nodes also took about 3 µs more than f7ed91f's in these sets. That was not looked into.

## The 12 and 16 MB at the gate

The gate reports the first look at which no store has over 16 MB. Freed pages go back 9 s later, in sweeps, so a look can fall within the last of those.
On 24 nodes, looked at every 10 ms, the largest store had 133 MB at 9.15 s, 113 at 9.27, 19 at 9.29 and 3 from 9.31 on.
In two more runs, on 6 and 24 nodes, every store stayed between 2 and 3.7 MB for 12 s after the gate. That is the idle pool, of at most 4 MB.
So nothing was seen to stay, though no run here ended on 12 or 16, and none had 60 nodes.

## At full load

`counts` on 60 nodes for 30 s, on a 32-core AMD machine that ran nothing else. Each build ran in turn with f7ed91f, by one benchmark.

| build | the exchange's p99, ms | thousands of handoffs a second | the workers' cores |
| --- | --- | --- | --- |
| f7ed91f | 55, 35, 29 | 200, 200, 200 | 13.9, 13.8, 14.0 |
| b76d8fb3: the client's rules and the log | 188, 49, 37 | **193**, 200, 200 | 14.2, 15.7, 16.0 |
| f7ed91f, in the second series | 32, 26, 26 | 200, 200, 200 | 14.5, 14.6, 14.8 |
| d9b4688a: with this page's changes | 30, 29, 34 | 200, 200, 200 | 15.1, 15.4, 15.5 |

Every run passed the memory gate, with no error. In the run that missed its rate, the machine's processors waited 183 s for their host, against
40 s at most in any other. So the second series does not show that the changes would have held it. The machine is still full, at 30 to 31 cores.
