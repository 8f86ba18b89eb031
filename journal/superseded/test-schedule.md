---
topic: Knowing that it works
summary: "What `make test` runs side by side, and what it keeps apart."
---

# Fitting `make test` into 20 minutes

The tests have since grown threefold, and [now run in lanes](../decisions/test-lanes.md).

## The problem

On 32 cores it took 1,396 s, one step after another, and the model checks were about to grow. No test was to be shortened. That run spent:

| model checks | simulator | other Rust tests | Python | heavy Python | compiling and lint |
| --- | --- | --- | --- | --- | --- |
| 434 s | 64 s | 84 s | 245 s | 348 s | 205 s |

The heavy tests compile too: `pip install` and a debug build took 53 and 34 s when we timed them apart, on 8 cores.

## What runs side by side

| option | |
| --- | --- |
| The model checks beside the tests that mostly wait, at idle priority. | The largest gain, and not tried. Those tests have limits of a second, and priority is no help against a quota on the CPU or a shortage of memory bandwidth. |
| Half the cores for each. | Not tried. The simulator's seeds go by the cores, so it would run fewer. |
| **All that only computes first, side by side. Then the tests with time limits, alone.** | A build ends on one or two cores, and the model checks take the rest. |

The model and the simulator are now built apart from the other crates, so that they start first. That compiles a few crates twice.

## The Python tests

They add up to 3,511 s and use 970 s of CPU. Stealing work began with a run of neighbours for each process, and the long tests are neighbours.
We replayed one run's times through each way of dealing them out:

| processes | stealing | one at a time | one at a time, `slow` first |
| --- | --- | --- | --- |
| 16 | 321 s | 247 s | 255 s |
| 24 | 268 s | **188 s** | 177 s |
| 32 | 226 s | 172 s | 172 s |

That run itself took 330 s, with 16 processes stealing on 8 cores of a busy machine. Then 24 took 215 s one at a time, on 12 cores of a busier one, and all passed.
There is still at most one process for each core, from four cores up. Putting the slow tests first gained too little for its code.

The whole of `.ci/run` then took 17.5 minutes on `3337214`, from a clean clone with some other work beside it. It had taken 23.
