# A verdict on each promise

A model that wrote none of the code checked commit cf83a6a9 against a list of 100 promises, on six cores of a shared machine. *Held* means that this check saw no breach, and not that it tried every clause.

The numbers are not those of [the longer list](promise-list.md). R1–R8 are the brief's, R9–R23 are of values, R24–R35 of tickets and messages, R36–R46 of names and the log, R47–R56 of failures, R57–R62 of memory, R63–R67 of teams,
R68–R72 of saves, R73–R81 of commands, R82–R90 of other languages and libraries, R91–R94 of security, R95–R98 of limits and speed, and R99–R100 of formats.

- **Record:** 24 runs on 2 to 24 hosts, with 1 to 3 copies: 3.8 million calls under 834 faults, counting each host that was hit, and 16.6 million checks. All but one had `--expel-after 8`. The checker caught all of 12 planted errors.
- **Walks:** 2,917 random steps of an operator on 150 clusters, with arbiters, recoveries and unflushed mail. And 53 clusters whose large hosts were stopped beside small ones.
- **Scene:** one short script, run once.
- **Bench:** the project's benchmark, scaled down, in one run each.

| promises | verdict | by what |
| --- | --- | --- |
| R9 | **broken** | A stop loses values though there is room: [bug 3801](bugs/3801-a-busy-stores-group-fits-no-small-host.md). It held in the record and walks. |
| R39, R45 | **broken** | A recovered name's value is freed: [bug 3802](bugs/3802-a-recovered-name-holds-nothing.md). They held in the record and walks. |
| R56 | **broken** | [Known issues](../docs/reference/known-issues.md) lose data. Those also break corners of promises below, and were not run again. |
| R1–R5, R7, R10–R20, R24–R26, R28, R31–R33, R36–R38, R40, R41 | held | Record. R32 also by a scene: a `ttl` through six restarts. |
| R43, R47–R49, R51–R54, R57, R75, R76 | held | Record and walks. The exact times of R43 and R51 to R54 were not measured. |
| R63–R68, R71 | held | Record, in Python. The refusals of R63 and R67 were not tried. |
| R30 | held in part | Record, with lost datagrams and with `--no-direct`. Delays and ports were not checked. |
| R34 | held | Scenes: a lone host after a death and after a stop, and one beside hosts with no room. |
| R8, R21–R23, R27, R35, R42, R44, R46, R50, R55, R58–R62, R69, R70, R72, R74, R77, R78, R89, R90 | held | Scenes, of their main clauses. |
| R73, R80, R83, R99, R100 | held in part | Scenes: exit codes, a wildcard `--advertise`, one array from each language, a `.npy` file, and settings that differ. |
| R81 | held in part | `moorings demo` matched and gave its memory back. `make demo`, `pip install .` and `make dist` were not checked. |
| R82 | held | 210,000 calls from 8 C threads, which ended each other's workers and handles while nodes restarted. |
| R84 | held in part | pkg-config and CMake, for C and Fortran, against `make install`. The wheel and `moorings flags` were not checked. |
| R85 | held | 619 rounds of collectives on 3 ranks of Open MPI 4, under pauses or restarts, with failing ranks, an interruption and 2 GiB. |
| R6 | not checked as one run | Apart, these held: 3 million handles and a 2 GB value, each through its owner's death; 464 MB/s, or 40 TB a day, for 8 s; names on 60 hosts. |
| R95 | not checked at full size | At an eighth it held: 24,965 handoffs a second of 25,000, 0.029 messages and 6.5 bytes each, 93 bytes a handle, and 0.89 s to free. The full rate is [known to be missed](what-the-fixes-cost.md). |
| R96 | held in part | Bench: a worst wait of 148 ms beside a paused host, a million values repaired in 7.4 s, and median name calls of 1.5 to 3.4 ms on 60 hosts. Six cores can't judge 512 hosts or one node's rates: they gave 33,600 puts a second. |
| R97 | held in part | Scenes: 50,000 names saved and loaded, and one more refused; 10 files for a second worker; CPython 3.11, 3.13 and 3.14. Not 64 MiB of handles. |
| R98 | held in part | The longest stall in that repair was 8 ms. Tables' bounds were not checked. |
| R29 | held | Record and walks. |
| R79, R86–R88, R91–R94 | not checked | |

## Objections that were not bugs

| objection | why not |
| --- | --- |
| Five runs had `BadHandle` from `cancel`, and three of them did not finish. | The load cancelled a pickle with no handle in it, again and again. That was mended, and all five seeds were run again. |
| Three saves or loads took 15 to 17 s. | Each met a fault, and a crew waits 15 s for a missing host's scribe. The checker now allows that. |
| `status` twice said `in_doubt`. | That run made recoveries. The checker now allows it during one. |
| Two puts outlasted their timeouts on a host with no lease. | Probably the load's own `handle.hosts`, which was timed with them. That is not proved, but it did not recur once they were timed apart. |
| Six more walks stopped. | In three, a lookup waited for a dead keeper that no host could replace, as documented. In three, the walk had forgotten a dead host that was still in the view. |
