---
topic: The exchange, and scale
summary: "Who spins with `--poll`, and what it gains."
---

# `--poll`

## The problem

In a trace of an aimed 1 MB exchange, bytes moved for 0.37 ms of 1.3. The rest was a chain of threads, each asleep until the last woke it, at 20 to 60 µs a hop on a virtual machine. At 4 KB there is nothing else.

## What spins

| who | how | and not |
| --- | --- | --- |
| The node's loop | It looks at its sockets and rings in turn. Its doorbell is never armed, so workers make no system call to reach it. | Only for a while after work. A model that steps once a second would always find it asleep. |
| The first thread for short transfers | A task that always yields. Connections come back to this thread whenever it has time. | All of them, which could be sixteen cores. |
| A worker that waits | It looks at its ring, and does not ask to be woken. Deadlines and interruptions count as before. | For ever. After a second it sleeps, or a thread that only watches for a peer's end would keep a core. An `aio` worker never spins, since its loop has other work. |

Every spinner yields its core at each look. An earlier trial did not, and four spinners on two cores took 8 ms for 1 MB.

## What it gave

An aimed exchange on eight nodes, on a 32-core AMD machine that ran nothing else. The medians of three runs in turn, in ms, of one build:

| | 4 KB | 1 MB | 16 MB |
| --- | --- | --- | --- |
| one socket, whose ends sleep | 0.071, 0.067, 0.067 | 0.53, 0.54, 0.73 | 5.5, 7.6, 5.2 |
| sleeping | 0.78, 0.81, 0.86 | 1.74, 1.51, 1.72 | 6.8, 7.4, 7.4 |
| polling | 0.20, 0.18, 0.26 | 0.94, 0.97, 0.94 | 6.7, 7.5, 7.0 |

We did not time the three spinners apart. It is off by default, since a host's cores usually all have a rank.

Without spare cores it loses. With eight polling nodes on 24 cores that other work overloaded, 1 MB took 3.9 ms in one run.
Beside three spinning ranks on three cores, a round trip of 100 bytes took 9.9 ms with it and 0.07 ms without. Each yield gives a rank a whole turn, where a sleeper would have been woken ahead of it.
A poller could sleep for a while once a yield has taken milliseconds, as a worker's spin does. That was not built: the option is for hosts with cores to spare, and its test requires that a poller never sleeps, however busy the machine.

## The corners

These are too fine for the manual.

- A put or fetch of 256 KiB to 4 MiB keeps its core busy while it waits, for up to 2 ms at each step. Where that is in vain, it takes at most 1% of the time.
