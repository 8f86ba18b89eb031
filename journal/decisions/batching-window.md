---
topic: The protocol
summary: "Why it is 250 ms, and when a large value skips it."
---

# The batching window

A node gathers changes to holder lists for one window before it sends them. A long window saves messages.
A short one frees memory sooner. The targets are at most 0.1 messages and 40 bytes a handoff, and a p99 of
2 s from last drop to free.

Tidewater's load in the simulator: 60 hosts, 3 million handles, 200,000 handoffs a second, and 30,000
values of 1 MB to 2 GB, which come to 15,500 GB with their backups. "Held late" is the memory, over the
whole cluster and on average, of values that nobody holds any more.

| window, ms | messages a handoff | bytes a handoff | drop to free, p50 and p99, ms | held late, GB |
| --- | --- | --- | --- | --- |
| 25 | 0.722 | 28.0 | 23, 35 | 5.5 |
| 50 | 0.372 | 19.8 | 47, 77 | 10.7 |
| 100 | 0.195 | 15.6 | 93, 168 | 21.7 |
| **250** | **0.088** | **13.0** | **240, 456** | **59.3** |
| 500 | 0.052 | 12.1 | 499, 929 | 134.0 |

Messages are one for each pair of hosts in each window, plus about 0.017. Memory held late is in proportion to
the window. **250 ms** is the shortest of these that meets the target, and holds 0.4% of the store late.

The sizes here are declared, and 460 such puts a second would be 120 GB/s. At Tidewater's real 463 MB/s,
memory held late is about 0.2 GB even with no early flush (the last two runs below).

## The early-flush budget

A change to a value of 16 MB or more is sent at once, up to a number of times a second for each node.

| budget | full load: messages a handoff | p99 to free, over 64 MB | held late, GB | 463 MB/s of puts: p99 to free, over 64 MB |
| --- | --- | --- | --- | --- |
| 0 | 0.078 | 447 ms | 60.6 | 281 ms |
| **40** | **0.088** | **453 ms** | **59.3** | **under 1 ms** |
| 160 | 0.101 | 447 ms | 59.9 | |
| 1,000 | 0.239 | 421 ms | 57.5 | |

We expected a larger budget to buy memory at full load. It buys almost none: two thirds of all changes
are to large values, and a value is free only when the slowest of about 50 hosts has been heard. So at
full load the budget is only a cap on waste, and 160 already breaks the target for messages.

It matters when there are a few large values and little else, which is when memory is short. There the
target is 250 ms: without the early flush it is missed, and with it a free takes two trips on the
network. **40** does that, and costs 0.011 messages a handoff where it is useless.

A node spends its budget on its lowest-numbered peers first. That is unfair once the budget runs out,
and we have not measured a fairer order.

## The runs

Commit 6e61b84.
Every frame has since grown by 2 bytes.

```
$ moorings-sim load --window-ms 25
200280 handoffs, 465 puts and 457 fetches a second for 10 s; 2994761 live handles
bookkeeping: 0.7215 messages and 28.0 bytes a handoff
last drop to free, all: p50 23, p99 35, max 50 ms
last drop to free, over 64 MB: p50 23, p99 37, max 50 ms
held late: 5.5 GB on average
a host, each second: 2409 messages (busiest 2557), 94 kB (busiest 95), 60 leases read, 56.3 ms of the simulator's time

$ moorings-sim load --window-ms 50
200211 handoffs, 465 puts and 457 fetches a second for 10 s; 2994159 live handles
bookkeeping: 0.3715 messages and 19.8 bytes a handoff
last drop to free, all: p50 47, p99 77, max 98 ms
last drop to free, over 64 MB: p50 47, p99 76, max 93 ms
held late: 10.7 GB on average
a host, each second: 1240 messages (busiest 1394), 66 kB (busiest 67), 60 leases read, 54.1 ms of the simulator's time

$ moorings-sim load --window-ms 100
200181 handoffs, 465 puts and 456 fetches a second for 10 s; 2992890 live handles
bookkeeping: 0.1952 messages and 15.6 bytes a handoff
last drop to free, all: p50 93, p99 168, max 199 ms
last drop to free, over 64 MB: p50 93, p99 169, max 198 ms
held late: 21.7 GB on average
a host, each second: 651 messages (busiest 792), 52 kB (busiest 53), 60 leases read, 38.3 ms of the simulator's time

$ moorings-sim load
200231 handoffs, 465 puts and 456 fetches a second for 10 s; 2993460 live handles
bookkeeping: 0.0883 messages and 13.0 bytes a handoff
last drop to free, all: p50 240, p99 456, max 497 ms
last drop to free, over 64 MB: p50 239, p99 453, max 497 ms
held late: 59.3 GB on average
a host, each second: 295 messages (busiest 436), 44 kB (busiest 45), 60 leases read, 37.8 ms of the simulator's time

$ moorings-sim load --window-ms 500
200310 handoffs, 465 puts and 457 fetches a second for 10 s; 2994862 live handles
bookkeeping: 0.0515 messages and 12.1 bytes a handoff
last drop to free, all: p50 499, p99 929, max 995 ms
last drop to free, over 64 MB: p50 498, p99 938, max 994 ms
held late: 134.0 GB on average
a host, each second: 172 messages (busiest 317), 40 kB (busiest 42), 60 leases read, 42.3 ms of the simulator's time

$ moorings-sim load --early-flushes-per-s 0
200389 handoffs, 465 puts and 456 fetches a second for 10 s; 2995262 live handles
bookkeeping: 0.0776 messages and 12.8 bytes a handoff
last drop to free, all: p50 243, p99 450, max 515 ms
last drop to free, over 64 MB: p50 242, p99 447, max 501 ms
held late: 60.6 GB on average
a host, each second: 259 messages (busiest 398), 43 kB (busiest 44), 60 leases read, 46.1 ms of the simulator's time

$ moorings-sim load --early-flushes-per-s 160
200320 handoffs, 465 puts and 456 fetches a second for 10 s; 2994867 live handles
bookkeeping: 0.1012 messages and 13.3 bytes a handoff
last drop to free, all: p50 239, p99 445, max 500 ms
last drop to free, over 64 MB: p50 238, p99 447, max 500 ms
held late: 59.9 GB on average
a host, each second: 338 messages (busiest 547), 45 kB (busiest 47), 60 leases read, 43.4 ms of the simulator's time

$ moorings-sim load --early-flushes-per-s 1000
200399 handoffs, 465 puts and 456 fetches a second for 10 s; 2995162 live handles
bookkeeping: 0.2393 messages and 16.6 bytes a handoff
last drop to free, all: p50 230, p99 420, max 490 ms
last drop to free, over 64 MB: p50 229, p99 421, max 485 ms
held late: 57.5 GB on average
a host, each second: 799 messages (busiest 1398), 55 kB (busiest 67), 60 leases read, 42.6 ms of the simulator's time

$ moorings-sim load --values 20 --handles-per-value 2 --puts-per-s 1.8 --handoffs-per-s 4 --seconds 600 --early-flushes-per-s 0
4 handoffs, 2 puts and 2 fetches a second for 600 s; 38 live handles
bookkeeping: 9.8222 messages and 188.9 bytes a handoff
last drop to free, all: p50 156, p99 281, max 434 ms
last drop to free, over 64 MB: p50 156, p99 281, max 371 ms
held late: 0.2 GB on average
a host, each second: 1 messages (busiest 3), 0 kB (busiest 0), 60 leases read, 0.0 ms of the simulator's time

$ moorings-sim load --values 20 --handles-per-value 2 --puts-per-s 1.8 --handoffs-per-s 4 --seconds 600
4 handoffs, 2 puts and 2 fetches a second for 600 s; 38 live handles
bookkeeping: 9.7529 messages and 188.0 bytes a handoff
last drop to free, all: p50 0, p99 250, max 358 ms
last drop to free, over 64 MB: p50 0, p99 0, max 0 ms
held late: 0.0 GB on average
a host, each second: 1 messages (busiest 3), 0 kB (busiest 0), 60 leases read, 0.0 ms of the simulator's time
```
