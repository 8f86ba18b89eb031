---
topic: Knowing that it works
summary: "A test that compared a spin with a sleep, and what two cores leave out."
---

# Tests that pass on any machine

## The problem

On a quiet virtual machine with Linux 7.3, one test failed every time. It demanded that a fetch of 2 GB on the same host take
under twice as long as one of 1 MB, to show that nothing is copied. They took 70 to 105 µs and 19 to 25 µs.

## The cause

It was not the size, and it was ours. `bench/local_fetch.py` times a fetch on each side of every size at which a worker
changes how it waits, and counts the times that it sleeps. These are the medians of three runs each, in µs, on 32 cores with other work beside them:

| bytes | at 84e6679 | sleeps a fetch | the same, all on one core (one run) | now |
| --- | --- | --- | --- | --- |
| 256 KB less one | 62, 59, 61 | 1 | 10 | 58, 60, 59 |
| 256 KB | 17, 17, 23 | 0 | 7 | 18, 18, 18 |
| 1 MB | 18, 17, 21 | 0 | 10 | 18, 18, 19 |
| 4 MB | 20, 17, 21 | 0 | 7 | 18, 19, 19 |
| 4 MB and one | 66, 63, 67 | 1 | 7 | 18, 18, 19 |
| 2 GB | 58, 48, 53 | 1 | 7 | 17, 18, 20 |

A worker [stayed awake for its answer](exchange-latency.md) only from 256 KB to 4 MB. So the test compared a worker that spins with one that
sleeps, and one byte more than 4 MB cost as much as 2 GB. No size took page faults. The test also timed the letting go of
the array, which from 64 MB wakes the node: another 11 to 14 µs.

The machine decides only what a sleep costs: here about 45 µs. With everything on one core no idle core has to be woken, and the
difference is gone. This machine's idle cores halt at once (`haltpoll.guest_halt_poll_ns=0`), so that the hypervisor has to wake them. We take that, and not
the kernel's version, for the reason why the test had passed elsewhere, but we did not run the two settings side by side.

## The cure

| option | |
| --- | --- |
| Spin for the whole 2 ms at any size. | Not built. Every large fetch from another host would waste it, and a wasted spin stops the spinning for 1 MB too. |
| Have the worker remember what its host has. | Not built. It would not help the first fetch, which is the usual one. |
| **Above 4 MB, spin for 200 µs.** | Enough for a value that is here. Otherwise it wastes 200 µs of CPU, on a transfer of some milliseconds. |

Values under 256 KB still sleep, since they are too many to spin for. `moorings bench sizes` still reports 2 GB over 1 MB.

## What the test asserts now

- Two processes' arrays lie at the same offset of the same file, which the node maps too. A second fetch gives the same address.
- A fetch touches **no** page of that file, in the worker or the node. The test clears the marks that the processor leaves on pages, and counts them
  afterwards. It then reads the array, to show that the count works.

A fetch that was made to copy the array failed it, and so did one that read a single byte, which the comparison of speeds would have let pass.
It no longer notices a fetch that is slow for another reason. That is for the benchmark.

## Other tests that go by the clock

We searched the Rust and Python tests for every use of a clock. No other divides one time by another.

- **One assumed who would win a race.** `a_value_that_came_ahead_travels_once_and_from_the_source_that_sent_it` failed if a second source was asked, which a pull must do
  after 20 ms of silence. It now accepts that only once a pull has lasted 20 ms, and still counts the bytes and the connections. With the
  source slowed on purpose it passes, and fails without that allowance. With the order of sources reversed on purpose it failed 100 times of 100.
  It no longer notices a value that comes ahead slowly. We could not make the old test fail by starving it: 600 runs passed, 48 at a time on one core.
- **The rest are deadlines**, most of them promises, and are unchanged. The tightest is the second allowed in `a_source_that_falls_silent_at_any_point_is_passed_over`.
  It [has been overrun](../runs/test-changes.md#a-proxy-that-counted-strangers-cratestransporttestssocketsproxyrs) on starved cores. That second is what it asserts, and any
  test without it would be weaker. It passed 96 times of 96 with eight copies to a core.

## Two cores

Each part of `make test` but lint ran once at f7e12ab, held to two cores by `taskset`, with other work on the machine. All passed.

| part | seconds | most memory seen, GiB |
| --- | --- | --- |
| model checks | 286 | 0.8 |
| simulator | 102 | 0.4 |
| `pip install` | 110 | 0.5 |
| other Rust tests | 193 | 0.6 |
| Python | 1,281 | 10.8 |
| heavy Python | 273 | 13.1 |

The programs had been compiled before. Memory is the processes' own and the nodes' shared pages, sampled every 2 s.

- The Python tests counted the cores that they may run on, which ignores a container's quota, and the whole machine's memory. They now read the limits of
  either version of cgroups. That is tested on files laid out like the kernel's, and was not tried in a real container. Rust's count already heeded a quota.
- Under 16 cores the larger model checks were left out without a word, and "a thousand workers" were 128. Without etcd the Rust tests failed, where the Python ones were left out.
  `make test` now ends with a list of all that it left out.

### A machine that really has two

`taskset` on a large machine had flattered us. On a quiet virtual machine with two cores and 8 GB, 13 of the 17 tests in `tests/judges/test_check.py` failed, because it
started fourteen clusters at once. The load average passed 60, and most of them could not start their nodes in time. In another the judge reported a ticket
that ended early. The raw record shows that it was cancelled a second before it was loaded: the judge had aligned two clocks 2.1 s wrongly, from messages that all waited for a core.

One cluster now runs for each core. No run's seed, load, length or limits changed, and with sixteen cores they still all start together.

On two such machines, at about d85a9a7, `test_check.py` then passed all 23 in 34 minutes, and 1,010 of the other Python tests passed in 31, with none failing. Twelve could not start, since the machines had no means to build the C library.
The tests of C and Fortran, the other heavy ones, and the Rust tests were not run there.

## A new user's trial

Every earlier run had been as root, on one Python, in a tree that was already built. This one began from a clean clone of 32df030, as an ordinary user
with an empty home and Debian 12's own Python 3.11.2, held to two cores by `taskset`. The other thirty were overloaded with other work. The machine had
compilers, MPI and a browser installed, so the trial does not show that the README's list of needs is enough.

| step | minutes | result |
| --- | --- | --- |
| `make demo` | 6.3, of which 6.0 compiling | passed |
| `make test`: lint, the site, the wheel, the model checks, the simulator and the builds, side by side | 28.2 | passed |
| in that: the model checks, the simulator, the wheel's tests, and building the Rust tests | 9, 11, 9 and 12 | |
| `make test`: the other Rust tests | 3.8 | **one failed**, and `make` stopped |
| `make dist`, on two other cores that were shared | 7.4 | passed |
| `pip install` of that wheel, with no Rust in reach | 3 s | the README's example ran |
| `pip install .`, and of the source archive | 6.1 and 5.9 | the same |
| `make site` | 17 s | three pages looked right in a browser |

**So `make test` did not pass in one run.** To learn of failures sooner, the same user also ran the Python tests on the shared cores, three at a time as on two:
1,058 passed, three failed and three need root.
On the two cores, with the last two cures below and no case left out, the first 792 Python tests then passed in 26 minutes. The rest, and the heavy ones, were still to come
when this was written, and the whole had not been repeated with all the cures.

### What failed, and why

| test | cause | cure |
| --- | --- | --- |
| `garbage::in_senseless_requests_that_also_create_arrays` | **A bug.** A forged request made a ticket in the node's own name. `moorings cancel` took it for a published name's and refused, and it had no name to unpublish, so it held its values for good. The vandal's requests depend on timing, and this one is rare. | A worker makes tickets only in its own name. |
| `test_a_launcher_says_that_a_node_which_has_ended_is_dead[up]` | **A bug.** The node was killed after it had joined, but before `moorings up` had asked whom it knew. `up` went on asking, and meanwhile told nobody of the death. Pausing `up` as it starts showed the same. | The start does not wait for a node that has ended. |
| `test_a_fetch_that_is_cut_half_way_carries_on_through_a_third` | `tc` is in `/usr/sbin`, which is only on root's `PATH`. The tests of slow hosts and the audit use it too. | The tests look there. |
| `test_random_bodies_arrive_as_pickle_gives_them[0]` | This Python pickles an enumeration's member by name, so such a body goes to pickle. It arrived right, but the test demanded that none needs pickle. | There the test leaves members out of that demand, and the reference says so. |

None of the four came from having two cores. Two came from being another user, and two from other timing.

### What a reader stumbled on

- Two samples in [Five minutes](../../docs/guide/start.md) were syntax errors at the prompt to which that page sends the reader, since there a blank line ends a block and nothing else does.
  They had only been tested as scripts. A test now pastes them.
- That page did not say where to run `moorings ls`, or what to give `why`. Nothing said how long the silent `pip install` takes.
- `make dist` printed 400 KB of the compiler's command lines. It now prints 9 KB.
- `make test` stopped at the first stage that failed, and then did not say what it had left out. It now runs all three stages of tests, and says.
- CONTRIBUTING.md promised 40 minutes and 7 GB. The builds took 13 GB.

### Two stages that took over half an hour

The Python tests mostly wait: 5,480 s in all, or 30.5 minutes three at a time, however many cores there are. The runs of `moorings check` had taken 34.

| option | |
| --- | --- |
| More at once. | Not tried again. That is what failed on the machine that really has two. |
| Shorter waits or runs. | No. The 30 s and 15 s are what is tested. |
| Leave out every slow test. | Not built. A small machine would then test almost no fault. |
| **Under four cores, one case of each slow test; and five of the checker's runs for each core.** | Leaves out 116 of 269 slow cases, which by their measured times brings that stage to 19 minutes, and 11 of 21 runs. |

No case's seed, load or limits changed. With five cores or more, or with `CI=true`, all of them run. `make test` names each that it left out,
with the larger model checks of 16 parts, which need 16 cores, and the three tests that need root.

### The trial again, in one run

With those mends, and [one more](../runs/bugs.md#from-100000-more-seeds) that the first trial's Python tests had shown, `make demo` took 5.5 minutes and `make test` then **passed in 72 minutes,** and named what it had left out.
That was a clean clone, an ordinary user and two cores again. The clone was of 2f3ed73, and was brought up to 2c12934 while the demo was still building.
