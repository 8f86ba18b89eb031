---
topic: Knowing that it works
summary: "Where its 37 minutes went, and what now runs side by side."
---

# `make test` in lanes

**The problem.** `.ci/run` took 37 to 40 minutes on 32 cores, and 18 GB of disk. One run had failed on a full disk, and one on a stray pass of an expected failure, each far into it.
No test was to be dropped or eased. [The earlier schedule](../superseded/test-schedule.md) had been made for a third as much testing.

Nothing recorded how long a stage took, and we had only three cores to measure on. So all the figures for 32 cores below are estimates.

## Where the time went

| part | measured on three cores | what that suggests for the whole |
| --- | --- | --- |
| Python tests marked `slow` | Every tenth: 70 tests, 1,263 s, of which 261 s were CPU | 12,000 s, at about a sixth of a core |
| the other Python tests | Every twelfth: 225 tests, 625 s, of which 264 s were CPU | 7,000 s, at about half a core |
| Rust tests | 213 s in turn, with two files of a minute each. About 1,000 s of CPU to build. | |
| simulator | 191 s for the seeds, and 185 s for the other files, one after another | 3,700 s of CPU for the seeds, which grow with the cores |
| model checks | 165 million states took 3,250 s of CPU and 8 GB, side by side. We stopped it before the last walks. | They had taken 434 s on 32 cores, which is 13,900 s of cores. |

The two samples of Python tests ran at once, eight tests on three cores, with other work at low priority. That is like 85 on 32 cores, and all passed.
So the largest stage used a fifth of the machine, and 24 processes would need 13 minutes for it.

The largest search has 33 million states, so its four threads may end the first stage. One search of the model gains little from more threads, since each thread has its own memory of what a node does with an input. A search of 167,552 states took 1.4 s on one thread and 0.77 s on three.

## What changed

| change | gain by itself |
| --- | --- |
| The slow Python tests run 32 at a time, beside 20 others. | About 5 minutes. |
| The Rust tests run in the second of those lanes, ten at a time. | About 2 minutes. |
| The model's searches run side by side, on at most four threads each, and not one at a time on all. | Perhaps 4 minutes. |
| The release build, the tests' build, Clippy, the model and the tools all begin at once. Clippy and the model have target folders of their own, since Cargo locks a folder for a whole build. | A few minutes of a fresh clone. |
| The simulator's seeds run beside its other files and the wheel. | Up to 2 minutes. |
| `.ci/run` turns off incremental compilation. | It had been 3.4 of 4.8 GB in one tree's debug folder, which had no debugging information. |
| The C library is installed once for a run of pytest, and not by each process. | Over 40 MB for each. |

That should come to about 23 minutes: 4.5 for the builds, 8 for the tests with time limits, 6.5 for the heavy ones and 4 for the rest.

The disk is checked before anything is built. The expected failures run as soon as the builds are done, and no step begins after one of them has passed.
For that, the simulator and the wheel go last. They still fill each other's idle cores, as the model checks fill those of the builds.

## What we did not do

| option | why not |
| --- | --- |
| One run of pytest with 52 processes. | Neighbouring tests are alike, so at times all 52 would be busy ones. Two lanes bound each kind. |
| Shuffle the tests, to mix the two kinds. | It bounds them only on average, and changes which tests share a process. |
| The longest tests first, from recorded times. | The record would go stale. The longest in our sample took 146 s, so that is the most that it could gain. |
| The model checks or the heavy tests beside those with time limits. | The checker's runs [have failed beside other load](../runs/rare-failures.md#the-checker-beside-other-load). |
| cargo-nextest. | Users may lack it, and the Rust tests no longer take time of their own. |
| Remove each test's folder when it passes. | The next test of that name would get the same path, and some state goes by paths. The samples left only 165 MB. |
| Write the runner in Bash. | We began so. A script's background jobs ignore SIGINT, and the tests of Ctrl-C would have inherited that. |

**A wrong guess.** We suspected that compiling Python's modules in every process was costly, where writing bytecode is turned off. It is 0.04 s for each.

**The risk.** Twice as many clusters now start and stop at once. A test that is marked `slow` but keeps cores busy takes more than its share: one in our sample used 78 s of CPU.

## The first whole run

It took 28.6 minutes from a fresh clone, and 11.3 GB: 7.6 in `target`, 2.7 in `.tools` and 1.0 in `.venv`. Others were still using the machine in its first four minutes.

| stage | estimate, minutes | taken | what ended it |
| --- | --- | --- | --- |
| builds and model checks | 4.5 | 7.3 | the model |
| tests with time limits | 8 | 8.6 | the second lane, by three minutes |
| heavy tests | 6.5 | 7.1 | |
| wheel and simulator | 4 | 5.4 | the wheel, whose build has long stretches on one core |

No test with a time limit failed. The first and the last stage each left cores idle while they waited for one long job, so they are now one stage, and the wheel is built in it.
That puts off a stray pass by about a minute. The lanes of the second stage were left as they are: to even them would gain a minute, and would run more tests at once.

The second run, on a quiet machine and from a fresh clone, took 24.3 minutes and the same disk: 7.7 for the first stage, 8.7 for the second and 7.8 for the last. The expected failures had ended after 9 minutes.
Its one failure was a test that still used an argument's old name. The model checks still end the first stage, and two tests of `moorings check` that run in turn take 200 s of the last.

## The model checks' CPU

Streams and more seeds had brought the whole to 29.8 minutes, of which the first stage took 10.4. That stage fills every core, so only less work shortens it. A third of a random walk was in the system's allocator.

CPU seconds on two shared cores, one run each:

| check | before | mimalloc | and level 3, thin LTO and four units |
| --- | --- | --- | --- |
| `everything_at_random` | 54.3 | 50.0 | 40.4 |
| `streams` | 25.9 | 20.4 | 19.1 |
| `membership_and_silence` | 52.7 | 42.6 | 48.3 |
| `links_that_resume` | 7.0 | 5.8 | 4.8 |
| `six_rules` | 6.1 | 4.5 | 5.1 |

So the allocator saves 15%, and the build 5% more, for two minutes of one core. No bound and no assertion changed.

Two whole runs then took 12.6 and 12.2 minutes for the first stage, and about 31 and 30 in all. Other work shared the cores in both, so they do not show what this gained. The target of 25 minutes is missed.
The second stage takes 9 minutes and the last 9, of which two tests of `moorings check` take 200 s. To even the second stage's lanes would gain a minute, and would run more tests with time limits at once, so we left it.

## Why it stays over 25 minutes

Three whole runs in a row, on another machine, each failed one test by chance. So we stopped trading quiet for time.

| what we looked at | finding | result |
| --- | --- | --- |
| The model's searches, under `perf` | The profile is flat. The table of visited states has a sixth, and nothing else a tenth. | Unchanged. |
| Four checks of flaws that seemed to take 200 to 430 s | They take only a hundred to ten thousand steps. By reading, the rest is a wait for the shared pool of threads. | A wrong guess. |
| One part's large checks, which ran in turn | Those of `joins_and_drains` took 320 and 154 s, and ended the first stage with most cores idle. | They run side by side. |
| mimalloc in the simulator | 21.3 and 22.8 s of CPU for 150 seeds, against 17.1 and 23.0 without it. | Not kept. |
| The two tests of `moorings check` that take 200 s | They already overlap the checker's other runs, which take longer. The earlier sections were wrong to count them. | Nothing to gain. |
| The lane of slow tests | It ended three minutes before the other. | It runs 20 at once and not 32, which costs no time. |
| [Five tests that a busy machine can fail](../runs/delaying-threads.md) | They now run alone. | About 90 s longer. |

The tests with time limits and the heavy ones take about 20 minutes between them, and the builds five more. So 25 is within reach only if all the model checks and seeds run beside those, at idle priority.
We did not try that. It would fill every core throughout, and the tests that fail by chance are those that a busy machine fails.

A whole run of 6fe9cd29, on a quiet machine and from a fresh clone, then took 28.9 minutes: 9.9 for the first stage, which had taken 12.2 to 13.1, 8.9 for the second and 10.2 for the last.
