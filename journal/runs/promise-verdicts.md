---
topic: Knowing that it works
summary: "A verdict on each of the 100 promises."
---

# A verdict on each promise

A model that wrote none of the code checked commit 67fd9ebb against a list of 100 promises, on five cores of a shared machine. The numbers are not those of [the longer list](promise-list.md).

*Held* means that this check saw no breach, and not that it tried every clause. It found bugs [4001](../bugs/4001-a-load-waits-for-room-on-each-host.md) and [4002](../bugs/4002-a-repeated-put-global-hides-a-full-backup.md), and no new loss or wrong answer.
Every other bug below is a [known issue](../../docs/reference/known-issues.md). Those were matched to promises by reading, and not run again. Beside one, the evidence says what held in spite of it.

- **Record:** 30 runs with new seeds, on 2 to 24 hosts, with 1 to 3 copies: 3.7 million calls under 873 faults, counting each host that was hit, and 16 million checks. 25 had `--expel-after 8`. The checker caught all of 12 planted errors.
- **Walks:** 565 random steps of an operator on 29 clusters; 13 clusters whose large hosts stopped beside small ones; 35 nearly full ones that lost hosts in turn; and 39 recoveries on a minority that had been cut off.
- **Scene:** a short script, run once or twice.
- **Bench:** the project's benchmark, scaled down, in one run each.

| promise | about | verdict | evidence |
| --- | --- | --- | --- |
| R1 | a put survives a keeper | **broken** by 912 | Record: 276,000 puts, and no `ValueLost`. |
| R2 | exact bytes | held | Record: 331,000 reads were compared. |
| R3 | nothing is freed early | **broken** by 3895, 317, 58 | Record: all of 18,118 held values were stored. With room, all of some 400 messages for a silent host outlived their senders' hosts. In small stores 68 of 168 did not, which is 3895. |
| R4 | expulsion | **broken** by 800 | Record: 18,039 uses of old handles raised `Expelled`. |
| R5, R7, R57 | memory comes back | **broken** by 94, 96, 97, 3537, 3538, 3877, 3894 | Record: all was freed within 15 s in 55 audits, and the system had it back in 28. |
| R6 | one run at full size | not checked | Five cores are too few: 1,000 native workers on 60 hosts held 2.9 million handles through a death, with no error but 809 `PeerGone`, and freed all in 10 s, but made 11,800 handoffs a second of 20,000, with waits of up to 34 s. Apart, these held: 3 million handles and a 2 GB value, each through its owner's death, and 464 MB/s, or 40 TB a day, for 8 s. |
| R8 | carried values | held | Scene. |
| R9 | faults cost only time | **broken** by 3008, 3641, 3863, 3864, 3871, 3872, 3981 | No loss or wrong answer in the record or walks. 302 stops handed over. The test of bug 3801 passes. |
| R10 | an error has a cause, and names it | **broken** by **4002**, 3664, 3903, 3953 | Record: each of 19,007 errors had a fault, a short timeout or a small store behind it. |
| R11, R13–R17, R19 | puts, parts and handles | held | Record: 88,000 parts, and 4,641 stories of copies and drops. |
| R12 | arrays as they were put | **broken** by 1023, 3821, 3961, 3962 | Record: dtypes, orders and masks. |
| R18 | containers | **broken** by 58 | Record: nests, and containers of 3,000 values. |
| R20 | waits end | **broken** by **4001**, 3210, 3275 | Record: 1.9 million timeouts were kept. Scene: 14 other kinds of call in a full cluster ended within 21 s. |
| R21 | interruptions | **broken** by 332, 1400, 1553, 1554, 3728 | Scene: an interrupted `recv`. |
| R22 | threads and forks | held | Record and scene. |
| R23 | handles as arrays | **broken** by 421, 856 | Scene. |
| R24 | once and in order | **broken** by 332, 3895 | Record: 1.37 million messages, with no repeat or gap. |
| R25, R28, R29 | `flush`, bad bodies, sent puts | held | Record and walks: all of 744,600 flushed messages arrived. |
| R26 | choosing a message | **broken** by 3991 | Record: 3,240 stories, and 2,849 of `PeerGone`. |
| R27 | back-pressure | **broken** by 3277 | Scene: `send` blocked at 20 MiB. |
| R30 | datagrams | held | Scene: with a hundredth lost, the worst trip took 0.26 s; with none passing, 9 ms; `--no-direct` opened no port. |
| R31, R32 | tickets | **broken** by 3272 | Record: 38,000 loads held. Scene: a `ttl` through six restarts. |
| R33–R35 | failed loads, lone hosts, plain pickles | held | Record and scenes. |
| R36, R37, R40 | workers' names | held | Record: 3,166 publishes by workers whose names changed hands. The switch within 1 s was not timed. |
| R38 | names are linearizable | **broken** by 3270 | Record: 34,608 checks. |
| R39 | a name holds its handles | **broken** by 3641, 3871 | Record: 30,000 lookups. In the recoveries, names that shared values kept them as the others were removed. The tests of bug 3802 pass. |
| R41, R42 | failed publishes | held | Record and scene. |
| R43, R44 | voters, and no leader | held | Record, walks and scene. The 1.5 s was not timed. |
| R45 | `recover` | **broken** by 3641, 3871, 3872, 3876 | 17 recoveries under load, and the walks. In those, the hosts that were ahead all died or all came back. |
| R46 | founding | **broken** by 3863, 3864, 3971 | Scene: a second `init` is refused. |
| R47 | repair | **broken** by 3981 | Record: backups were whole in 55 audits. In the nearly full clusters 11 repairs were still short after 8 s, and finished once a host was added. |
| R48 | no cut loses anything | **broken** by 3872 | Record. |
| R49 | one silent keeper | **broken** by 1260 | Record: 71,080 calls beside one fault took under 6 s. |
| R50 | `ValueLost` is final | held | Scene. |
| R51, R52 | the times of expulsion | held | Scene, with the default: a pause of 28.8 s and a cut of 26.8 s lost nothing; a pause of 30.2 s expelled; others expelled a cut host after 31.4 and 31.6 s. |
| R53 | suspension | **broken** by 1572, 3210 | Record, and a scene of 40 s. |
| R54, R55 | detours and frozen backups | held | Record: broken pairs, MTUs and hosts that can't be dialled. Scene: a put went round in 0.15 s. Slow links were not tried. |
| R56 | no open issue loses data | **broken** by 912, and the other known losses | The list of known issues. |
| R58 | full stores | **broken** by 3882, 3884 | Scenes, and the record with small stores. |
| R59 | a node's memory | **broken** by 3611 | Scene: under 2.25 times `--memory`. Its default was not checked. |
| R60–R62 | the janitor, and spills | held | Scenes, with 47 damaged copies. Record, with a small disk. |
| R63–R65 | global arrays and plans | held | Record, in Python: 29,001 runs. Scene: the refusals. |
| R66 | a team's failures | **broken** by **4002**, 3416, 3418, 3419, 3726 | Record: repeated calls gave the right tiles. |
| R67 | a team's messages are its own | held | Record. A second thread's call was not tried. |
| R68, R71 | saves under faults | held | Record: 652 loads. |
| R69 | loads | **broken** by 3290, 3684 | Scenes: a damaged byte, and clusters of other sizes. |
| R70 | refusals of saves | held | Scene. |
| R72 | `--checkpoint` | **broken** by 3406, 3567 | Scene: four jobs in a chain. |
| R73 | `moorings run` | held in part | Scenes: codes 7, 125, 126, 127 and 137; five signals; a killed node; Open MPI 4 and 5 on one host. Slurm, MPICH and ranges were not checked. |
| R74–R76 | `LocalCluster`, `drain`, ready lines | held | Scene, walks and record: 551 restarts. |
| R77 | `expel` | **broken** by 3008 | Record and scene. |
| R78 | watching | **broken** by 54 | Scene, but for `top`. |
| R79 | warnings in `status` | held | Scenes: six layouts of racks, no room for a repair, and a broken pair, named within 1.2 s. |
| R80 | refused settings | held | Scene: each of the five. |
| R81 | installing, and the demo | held in part | `moorings demo` matched, and gave its memory back. Nothing was built, so `make demo`, `pip install .` and `make dist` were not checked. |
| R82 | the C library | held | 252,000 calls from 8 threads, which ended each other's workers and handles while nodes restarted. |
| R83 | C and Fortran | **broken** by 30, 429, 1424, 3729, 3902 | Scene, in Fortran: rank 15, sections, both orders, tags, names, a request after its timeout, and a failure that stops the program. One array from C. No tickets. |
| R84 | building against it | held in part | pkg-config and CMake, against `make install`. The wheel and its `moorings flags` were not checked. |
| R85 | MPI | held | 561 rounds on 3 ranks of Open MPI 4, under pauses and restarts, with failing ranks, an interruption and 2 GiB. |
| R86 | Dask | **broken** by 56, 1120, 1425, 3541, 3543, 3544, 3824, 3893, 3963 | 3,600 tasks with retries, cancels, stealing, spilling and 13 killed workers: 1,040 results were right, and nothing was left. Dask 2025.11 is refused. |
| R87 | xarray | held | 720 random objects, and selections of each, read as a keeper restarted. |
| R88 | other libraries' arrays | **broken** by 3090 | 1,440 random ones of PyTorch, JAX, SciPy and Arrow, likewise. CuPy was not checked. |
| R89, R90 | asyncio and pools | held | Scene: 500 messages through cancelled calls, and three start methods. |
| R91 | the secret, and other users | **broken** by 3883 | Scene: short, wrong and readable secrets, and another user, were kept out. |
| R92 | encryption | held in part | Four captures: each connection began with TLS 1.3, and only plain arrays could be read, or nothing with `--encrypt-values`. Record: 26 spells of altered packets. Replays were not checked, as the kernel has no `netem`. |
| R93 | garbage | held | Record: 42 spells of garbage and 400 idle callers. Scene: 256 of 700 waited, for 3 s, and a host joined meanwhile. |
| R94 | the page | held | Scene: no value's bytes, no writes, no other host name, and a token for other users and other hosts. |
| R95 | full load | not checked | At an eighth it held: 25,004 handoffs a second, 0.029 messages and 6.5 bytes each, 94 bytes a handle, and 0.81 s to free. [The full rate](what-the-fixes-cost.md) needs more cores. |
| R96 | other speeds | held in part | Bench: a worst wait of 254 ms beside a paused host, a million values repaired in 5.7 s, and median name calls of 1 to 2.6 ms on 60 hosts. Five cores can't judge 512 hosts or one node's rates: they gave 57,400 puts a second. |
| R97 | limits | held in part | Scenes: 50,000 names, and one more refused; 10 files; CPython 3.11, 3.13 and 3.14. A ticket of a million handles took 16 MB, where the fine print says 10 to 15 bytes each. 64 MiB was not reached. |
| R98 | bounded tables | held in part | Through 52,000 workers, names and rounds of tickets, nodes levelled off at 13 to 16 MB. That repair's longest stall was 7 ms. Tables that only faults fill were not measured. |
| R99 | the format of saves | **broken** by 3866 | Scene: versions 1 to 3 load, and 99 is refused; a copied save loads; NumPy reads 20 arrays. |
| R100 | versions and settings | held in part | Scenes: each setting that differs is refused, and so is a ticket with an altered heading. No other release was run. |

## After the last fixes

These were run on 11d46974, on overloaded cores, and cut short for want of time. The verdicts above were not made again. Since then bugs 3641, 3961, 3963 and 4002 have been fixed, and others found.

| check | result |
| --- | --- |
| The scripts of the first 101 bugs | All pass. |
| Four of the audit's runs | `both-die`, `spill-full` and `voters-lost` held. `apart` left one value, which is [bug 4202](../bugs/4202-parts-of-a-plan-that-a-rank-never-got.md). The others were not finished. |
| The same record, with new seeds | Two runs, of 266,000 calls under 62 faults, had no objection. Nor had 24 scenes, 9 walks and 6 recoveries. |

## Objections that were not new bugs

| objection | why not |
| --- | --- |
| Two runs with small stores did not finish. | They are bugs 4001 and 4002, and were not run again. |
| In seven recoveries, a name meant "an object which has been freed". | The lost entries had replaced or removed it, and [what those freed stays freed](../superseded/going-back.md#what-is-left). The walk now allows that, for those names alone. |
| One `recover` wanted an arbiter named that had stopped a second before. | It was still in the view. The walk now names it. |
| A node's memory grew with each name. | That is the 8 MiB of the log that it keeps. A longer scene shows the end. |
| Two runs had 19 errors of the harness. | Those were the tries at `netem`, and are not counted as faults. |
