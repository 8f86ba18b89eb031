# Ranks that step together

When 128 ranks on each of four hosts put at one instant, the p99 of an exchange was 300 to 1,300 ms, against 12 ms for the same load out of step.
`moorings bench burst` is that load.

## The first profile

On 24 shared cores, a step took 210 to 290 ms once the stores had stopped growing, and 300 to 400 ms while they grew. It used 1.5 s of CPU in
the nodes and 1.6 s in the workers. The guess had been fresh pages and the reclaimer. But the reclaimer had 2% of the samples and all the
bringing in of pages 7%. The two threads that each node has for short pulls had 42%: 1.1 s on eight threads, or 140 ms of every step.
