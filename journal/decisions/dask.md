---
topic: Languages and tools
summary: "Who holds a handle that may be loaded twice, or never."
---

# Who holds a handle inside Dask

## The problem

A plain pickle of a handle is an open ticket: it holds the value until the first load. That fits a
queue, where each pickle is loaded once. Reading `distributed` 2026.11 showed that Dask is different:

- It pickles anything that mentions `__main__` twice, and throws the first away.
- It pickles an unknown object up to three times to hash it, and wants the same bytes each time.
- It sends tasks and results to workers that may die before they load them.
- It spills a result to disk, and may read it back many times, or never.

With plain pickling, 18 of the 22 tests in `tests/with_dask/test_tasks.py` fail (the variants that carry
nothing), nearly all because a value is still stored after the futures have gone.

## Options

| Option | Outcome |
| --- | --- |
| An open ticket for each pickle | Run: 18 of 22 fail. |
| A ticket with a deadline | Not built. A short one frees a spilled result early; a long one keeps every value that long. |
| A reusable ticket for each pickle | Not built. It dies with its maker, and nothing tells a maker that lives when to cancel it. |
| A serializer for `Handle` in Dask's own registry | Not built. Dask consults it only at the top of a value or when pickling fails, so it misses handles in tasks and objects. |
| Pickles that hold nothing, and holders tied to Dask's keys | Chosen. |

Dask already knows when a task or a result is no longer needed, so we follow that and count no
pickles. When Dask is the caller, a handle pickles as a cancelled ticket, which loads any number of
times while something else keeps the value alive. The protocol needed no change. The reducer looks
at its caller's frame, which is ugly, but it lets `multiprocessing` in the same process keep its
open tickets.

Then each stretch of a handle's journey needs a holder. We took each out in turn, to see that it is
needed and that a test notices:

| Holder | Covers | Fails without it |
| --- | --- | --- |
| The scheduler's unpickled task | arguments, retries, recomputing | (Dask does this by itself) |
| One open ticket for each submitted graph, scatter or `run` result | the way to the first holder | an argument dropped at once; `run` and `scatter` |
| The worker's plugin, for each result | spilling | both spill tests |
| The scheduler's plugin, for each result | a worker that dies with its pickle on the way | a result whose unpickling kills its sender |
| One shared anchor for each value on a worker | carried values | both spill tests, when carried |

The last was nearly missed. A ticket saves a carried value again, under a new internal name, so two
tickets made from one carried handle name two stored values. The pickle must name the one that is
being held.

A load never raises. A task can be cancelled, and its argument freed, while it is on its way to a
worker. An error there would come out of the scheduler's stream, which all that worker's tasks
share. The handle becomes a `LostHandle`, which raises only if it is used.

## What failed

We guessed that the hard part was freeing too early. The first version freed nothing early, and
leaked in 12 of 18 tests. Every cause was something in Dask that keeps a Python object, which is
harmless until the object stands for a gigabyte elsewhere. We found the first by reading the code,
and the rest with `gc.get_referrers`.

| What kept the handle | What the plugin does |
| --- | --- |
| The scheduler's debugging log of the last 1,000 batches sent to each worker | turns that log off |
| Work stealing's table of tasks of unknown duration, after a cancel | clears a forgotten task's arguments |
| A worker's log record of a failed transfer, through its traceback's frames | keeps the traceback as text |
| A failed task's frames, a cycle that an idle worker never collects (1 run in 3) | collects once when the worker falls idle |

One more leak was not ours to fix: in some runs under load, a quick task given to `fire_and_forget`
stayed in the scheduler's memory for good, and so rightly kept its argument. It seems to finish
before the scheduler hears that it is to be forgotten. The test now holds that task back for a moment.

The first three fixes use Dask's internals, which is why the extra asks for the version that we test.

## Cost

One machine with 32 cores and a load average of 55 to 100 from other work, so these are rough. Three
runs each, all workers on one node.

| | Dask alone | With handles |
| --- | --- | --- |
| 2,000 tasks without handles, before and after `attach` (tasks/s) | 513, 518, 529 | 535, 520, 524 |
| A chain of 8 KB results between two workers (ms a step) | 9.0, 7.0, 7.4 | 9.3, 8.8, 8.5 |
| The same with 64 MiB results | 93, 86, 65 | 107, 81, 74 |
| One 256 MiB array given to four workers and summed by each (s) | 0.81, 0.89, 1.07 | 0.24, 0.24, 0.37 |

Handles win when a value has several readers. A chain gains nothing, since each put is copied to a
backup host, much as Dask copies it to the next worker.

Looking through a result for handles takes 0.009 ms for a 128 MiB array, and 218 ms for a list of a
million strings, on the worker's event loop. That second figure is the design's worst cost.

The exchange runs none of this code. Handles gained a `carried` attribute and a slot for weak
references.
