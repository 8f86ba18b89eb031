---
topic: Knowing that it works
summary: "Which of its limits are bugs."
---

# What the manual admits

A model read the manual of cf8c3f30, and listed 43 places where it weakens a promise (W), and the faults that this journal admits (K). This is what became of them.
The verdicts come from reading, and from the bugs' own pages. Nothing was run for this page. A bug's page in [bugs](bug-list.md) says whether it is fixed.

| item | what it admits | verdict |
| --- | --- | --- |
| W1 | An unflushed message can be lost. | Bug 3104. |
| W2 | One machine has no backups. | No bug. There is no second host, or the user has asked for one copy. |
| W3, W39, K26, K31 | One process's death stops a launcher's cluster. Some waits have no end. | Bugs 3275 and 3277. That a launcher ends a job when a host dies is the launcher's own setting. |
| W4, W5 | A stop does not drain, and a ready line only warns. | Bugs 3001, 3003 and 3004. |
| W6 | Two hosts behind one firewall. | Bug 912. |
| W7 | No repair without a leader or room. | Bugs 3341, 3342 and 3506. The rest is no bug: a repair needs a majority to agree, and somewhere to go. |
| W8 | Damage on a disk goes unseen. | Bug 3010. |
| W9 | A spare copy does not save a lost value. | No bug. The promise is of keepers, and `ValueLost` must be final. |
| W10 | A lost value in a container is published. | Bug 3005. |
| W11, W12 | A false word to `recover` or `expel --dead` does harm. | Bugs 3008 and 3270. That the log is in memory is no bug, since the values are too. |
| W13 | A job that fails saves nothing. | No bug. Its names may be half way through a step, and the last save stays. |
| W14 | Two prefixes in one directory. | Bugs 3022 and 3290. |
| W15, W17 | A plain pickle is good for one load. Tickets end by their terms. | Bugs 58, 317 and 3542. The terms are no bug: nothing can count copies of bytes. |
| W16 | Dask's other paths hold nothing. | Bugs 3105 to 3109, 3541 and 3544. |
| W18 | A lazy xarray object is put as its recipe. | No bug. It is what pickle gives, and `xarray.store` puts the numbers. |
| W19 | A body that can't be read is discarded. | Bugs 3208, 3217 and 3507. Keeping one that can never be read would block its receiver. |
| W20, W21 | Use after `unpin`, and a write during a put. | No bug. They are the program's own races, as with `free` and `write`. |
| W22, W23 | NumPy and Fortran misread some things. | Bugs 421, 856, 1023, 1552, 3371 and 3372. |
| W24, W25 | A call that raised may have taken effect. | Bugs 332, 1400, 1553 and 1554. After a timeout no caller can know. |
| W26 | An ended ticket may load. | Bug 3272. |
| W27, W29 | The moment of an expulsion varies. | Bug 800. The rest is no bug: none can be agreed with no leader, and an operator's is meant to be prompt. |
| W28 | A node's restart expels its workers. | No bug. Their memory and holds were that node's. |
| W30 | A rebooted host does not replace its old self. | No bug. Nothing shows that it is the same machine, and a wrong guess would lose last copies. |
| W31 to W34 | Memory that stays. | Bugs 94, 96, 97, 3537, 3538, 3543, 3892 and 3893. An open ticket is a holder. So is an unread message, such as a part for a dropped plan. A shared huge page stays only while the kernel has a packet of it for a paused node of the same machine, which we can't take back. |
| W35 | A node passes its job's limit. | Bug 3122. |
| W36 | Some tables have no bound. | No bug in `uncovered`, `awaiting_listing` and passed-over messages: they empty when the link heals, or the program receives. The records of lost values do not empty, against the letter of R98. They keep `ValueLost` final, at 16 bytes for each in a node, and nobody has shown them to fill a host. |
| W37 | Only small values are carried. | No bug. Larger ones are fetched. |
| W38, K32 | Calls time out on too few cores. | Bugs 155 and 1572. |
| W40, K25, K30 | Calls wait for a silent host. | Bugs 1260 and 3274. The 25 s at full load are no bug: R49 allows 5 s and the copying, there of a gigabyte on busy cores. |
| W41 | Targets of speed are missed. | They are still missed, and the README says so. |
| W42, K35, K37 | What others can read or do. | Bugs 3121, 3278 and 3279. Clear arrays and spills break no promise, and there is `--encrypt-values`. |
| W43 | Fortran refuses some forms. | Bugs 30, 429 and 1424. |
| K29 | `stats()` on each of 256 hosts at once floods them. | Given up, untried. It costs time only, and gathering by a tree is a new mechanism. |
| K36 | One who overhears a job's start can flood its port. | Given up, untried. It breaks no promise, since such a one can flood the network too. |
| K38 | A node has a safe slice of room that is being written. | It breaks no promise: no read of it is known. |
