# Ranks that step together

When 128 ranks on each of four hosts put at one instant, the p99 of an exchange was 300 to 1,300 ms, against 12 ms for the same load out of step.
`moorings bench burst` is that load.

## The first profile

On 24 shared cores, a step took 210 to 290 ms once the stores had stopped growing, and 300 to 400 ms while they grew. It used 1.5 s of CPU in
the nodes and 1.6 s in the workers. The guess had been fresh pages and the reclaimer. But the reclaimer had 2% of the samples and all the
bringing in of pages 7%. The two threads that each node has for short pulls had 42%: 1.1 s on eight threads, or 140 ms of every step.

## After

Three runs of 10 s in turn, on 32 idle cores (AMD EPYC). The new build has eight threads for short pulls, and [short puts](short-puts.md). The two were not timed apart.

| p99, ms | before | after |
| --- | --- | --- |
| timed steps | 258, 265, 315 | 176, 196, 184 |
| steps in which the stores grew | 310, 333, 343 | 283, 280, 268 |
| the other steps | 252, 264, 247 | 164, 171, 174 |
| plain sockets, two transfers | 76, 75, 82 | 74, 78, 75 |
| plain sockets, one | 44, 44, 45 | 44, 46, 44 |

**That is 2.4 times the sockets, and the target of 1.5 is missed.** The machine is now full during a step: 4.2 s of CPU on 32 cores is 131 ms, and the target is 113.
The profile has no peak left. Python has a sixth, the loops a fifth, the transport a quarter, and the workers' copy and check a tenth. Heartbeats, 16 a second from each rank,
have 5 to 10%, but mostly between the steps. The floor makes no copy into a store and no integrity check. What could close the gap is less work: one transfer, and one pass for integrity.
