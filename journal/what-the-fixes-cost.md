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

## Testing

Three models that wrote none of the code tested cf8c3f30, and found 29 bugs in under an hour (3201 to 3230). One recorded 4.3 million calls under 534 faults, on 2 to 66 hosts, with 724,000 datagrams delayed, repeated or altered. Those records showed only bug 3206. The rest came from reading the code and building a scene.

Other models then tried to break the fixes (3321 and up). Every one of them found a bug that a fix had caused, and so did those that tried the fixes of those bugs. Most were in the rules for which save supersedes which, and in when a stopping node gives up. Test those two first after any change.
