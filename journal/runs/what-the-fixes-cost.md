---
topic: Knowing that it works
summary: "The full load before and after, and where fixes caused bugs."
---

# What the fixes after cf8c3f30 cost, and what testing them found

## Speed

`moorings bench counts --duration 15`: 1,000 workers on 60 nodes, on an otherwise idle machine of 32 cores (AMD EPYC). The two builds ran in turn, three times.

| build | 1 MB exchange, p99 in ms | handoffs a second | cores busy |
| --- | --- | --- | --- |
| cf8c3f30 | 72.5, 31.1, 21.7 | 198,048, 199,979, 200,022 | 28.8, 28.3, 27.7 |
| 22be4fa3 | 33.2, 18.2, 21.5 | 200,132, 199,941, 199,993 | 27.2, 27.6, 27.6 |

No cost shows, and no gain is claimed: the first run waited 91 s for its host's processors. No run had an error. This load has no teams, saves, stops or queues, and those were not timed.
What each fix costs in waits or refusals is on its own page.

A second series also ran `bench/transpose.py`. The host was busy during its first pair.

| build | p99 in ms | handoffs a second | transpose in ms |
| --- | --- | --- | --- |
| cf8c3f30 | 219, 28, 43 | 197,976, 200,247, 199,848 | 181, 119, 130 |
| a866cc36 | 215, 26, 40 | 193,460, 199,931, 199,858 | 157, 129, 127 |

A third series came after a message with handles stopped waiting for its node's window ([bug 3104](../bugs/3104-an-unflushed-message-is-lost.md)).

| build | p99 in ms | handoffs a second | cores for each node |
| --- | --- | --- | --- |
| cf8c3f30 | 42, 70, 89 | 199,920, 198,681, 195,814 | 0.098, 0.098, 0.106 |
| d95265dd | 358, 299, 352 | 183,879, 185,810, 184,464 | 0.217, 0.222, 0.221 |

The machine's cores now run out, so the rate is missed. That fix alone gave 189,000, in shorter runs. We did not trace the rest.

A fourth came after [deputies](../superseded/deputies.md) and [making way](../superseded/making-way.md). They add no cost that shows, but this load has no silent or full host.

| build | p99 in ms | handoffs a second | cores for each node |
| --- | --- | --- | --- |
| cf8c3f30 | 52, 25, 54 | 200,158, 200,011, 199,675 | 0.099, 0.091, 0.096 |
| 8cbae9dd | 327, 295, 379 | 185,833, 186,343, 186,433 | 0.221, 0.222, 0.222 |

The last fixes of the round were timed in the same way. The rate is 7% below the release's, and the worst p99 was 1.3 s. The release was slower in this series too, so we can't say that second deputies cost anything.

| build | p99 in ms | handoffs a second | cores for each node |
| --- | --- | --- | --- |
| cf8c3f30 | 67, 94, 48 | 199,892, 195,894, 199,312 | 0.105, 0.107, 0.099 |
| 68ae88d8 | 1,316, 272, 521 | 184,257, 185,098, 184,668 | 0.220, 0.222, 0.221 |

## Testing

Three models that wrote none of the code tested cf8c3f30, and found 29 bugs in under an hour (3201 to 3230). One recorded 4.3 million calls under 534 faults, on 2 to 66 hosts, with 724,000 datagrams delayed, repeated or altered. Those records showed only bug 3206. The rest came from reading the code and building a scene.

Other models then tried to break the fixes (3321 and up). Every one of them found a bug that a fix had caused, and so did those that tried the fixes of those bugs. Most were in the rules for which save supersedes which, and in when a stopping node gives up. Test those two first after any change.

Three more tested ab790135, and found 46 bugs (3501 to 3577). Their record of 2.4 million calls under 1,114 faults showed no loss or wrong answer. Six then tried the next fixes, and found 45 (3641 and up). Again each found some that a fix had caused.

Three tested cf83a6a9, and found 11 (3801 to 3845). [Their record](promise-verdicts.md) of 3.8 million calls showed no loss or wrong answer. Five tried the next fixes, and found 13, of which a fix had caused 8. Two of those fixes were undone: bug 3641's and bug 3611's.

Four tested 67fd9ebb, and found 14 (4001 to 4063), among them a wrong answer in a plain loop of teams. Their record of 3.7 million calls showed no loss or wrong answer. Six tried the next fixes, and found 14, of which a fix had caused 9. The fixes of bugs 3726 and 4062 were undone.
