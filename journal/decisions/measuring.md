---
topic: Knowing that it works
summary: "Making a load that does not flatter."
---

# Measuring the load without flattering it

The benchmark decides what gets tuned, so a shortcut in it becomes a weakness of the system.
`bench/README.md` says what it does. This is why.

## Who receives a handoff

A handoff to a worker that already holds the value changes no list, so it is cheap. With 100 holders
among 1,000 workers, a receiver picked at random is such a worker one time in ten.

- **Fixed lanes of ten workers**, one handle of each value to a lane, avoid that. But then each
  worker talks to only nine others.
- **A walk for each value** was chosen. Its handles start ten steps apart, and make 4.35 steps on
  average. The walk is a stride through a shuffled ring. Without the shuffle, strides that are
  coprime to 1,000 would never reach a host an even distance away.

Holds are random rather than a fixed 15 s. With a fixed hold, all 100 handles of a value would move
in the same window and reach its owner in the same batches, which a real job does not promise.

## The check

A checksum needs the producer to hash as well, and a library that an older build's environment may
lack. Instead every machine draws the same random bytes from the seed, and the consumer runs `memcmp`.
That is exact, and the floor pays for it too.

## A floor that stalled for 125 ms

The first idle floor had a p50 of 1.8 ms and, in three of five short runs, waits of 117 to 129 ms. Each
stall hit one lane once, in its first two seconds, with no retransmission. The first guess was
other programs on the machine, and the second was first-touch page faults. The cause was the kernel's
default congestion control, BBR: with Cubic or Reno on the same sockets there was no such stall in seven
runs. The floor now asks for Reno, which needs no privilege. Leaving it would have made "twice
the floor's p99" easy to meet by luck.

## Ray's best form

All on 8 raylets and 32 cores, in runs of 3 to 5 s on a machine that was also compiling.

| relay on Ray 2.61 | workers x chains | handoffs/s |
| --- | --- | --- |
| actor calls that return a result | 16 x 16, 24 x 16 | 8,600, 7,400 |
| with `num_returns=0` | 24 x 16, 32 x 16, 24 x 2,000 | 9,500, 9,100, 10,400 |
| and one gRPC thread for each worker | 8 x 16, 12 x 64, 24 x 64 | 8,600 to 10,700, 11,200, 10,200 |

More workers do not help. The first relay never finished, because the final `ray.get` hung. With 8 x 4
chains of over a thousand hops, in which every sender dropped its reference, fetches timed out and only
5 and 7 of the 32 values were checked, with and without `num_returns=0`. With short chains (8 x 500), or
with the owner keeping its reference, all were. So Ray seems to free a value early once it has come back
to earlier borrowers often enough. The comparison lets Ray's owners keep their references, which only
spares it work.
