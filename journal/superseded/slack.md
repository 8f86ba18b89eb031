---
topic: Moving and keeping bytes
summary: "Letting handles that are in no hurry share packets and wake-ups. Removed."
---

# Slack: handles that are in no hurry

Slack has been removed: it made a message up to 0.2 s late on a guess at the program's intent.

## The problem

The baseline held full load, but used 27.5 cores of 32 to do it: 66 µs in the nodes and 70 µs in the workers for
each handoff. The same work in a tight loop costs a few microseconds. The rest was waking up with a cold cache,
four times a handoff, and a packet of its own. With so few cores free, each wake-up of a timed exchange queued.

Batching is the cure, but a pair of hosts has only 56 messages a second, and a worker 200. To share anything, a
message must wait for tens of milliseconds, and an exchange is over in five.

## Options

- **Delay everything under load**, as a network card does. That delays the exchange too.
- **Let the program mark messages as urgent.** Programs are already written against the interface.
- **UDP between nodes**, to make each packet cheaper. It leaves the wake-ups, and needs its own security.
- **Infer it.** A handle that has lain with its sender for 15 s is not what anyone is waiting on to the millisecond.
  The kernel does the same for timeouts, which it lets run late by a share of their length.

We built the last. A message may be late by 1% of the time since any of its handles arrived or was last sent,
up to a limit. So a fresh put, a relay, a handle that goes back and forth, and a message with no handles have no
slack. Two thirds of it is spent waiting for the link, and a third leaving the receiver asleep with the message
already in its ring. Anything without slack takes along whatever waits on its way, so order is kept.

It applies only while a node has over 1,000 such messages a second. Below that there is nothing to share.

## The limit

`moorings bench counts --duration 12 --set slack_limit=…` at a085dac, in turn, on an idle 32-core AMD machine:

| limit | exchange p50, ms | p99, ms | loaded floor's p99 | cores a node | workers' cores |
| --- | --- | --- | --- | --- | --- |
| 0 | 12.0, 10.5 | 44.4, 42.6 | 11.5, 7.8 | 0.226, 0.223 | 14.7, 14.1 |
| 0.05 s | 5.2, 6.2, 14.0 | 18.7, 15.3, 39.8 | 6.6, 5.4, 10.6 | 0.208, 0.205, 0.191 | 10.6, 10.6, 10.9 |
| **0.2 s** | 4.5, 4.4 | 9.1, 7.7 | 3.7, 4.0 | 0.183, 0.185 | 9.8, 9.9 |

The machine's host took CPU from it during the last two runs at 0.05 s. Other runs at that limit had a p99 of
[8 to 11 ms](../decisions/exchange-latency.md), so the step to 0.2 s is less sure than the step from 0. The time from last drop to free
did not change: its p99 was 0.7 to 0.95 s in every run.

**Wrong guess.** We expected 0.05 s to bring the machine down to about 16 cores. It went to 21. A quarter of the
load's handoffs are of fresh values and have no slack, and its workers wake 50 times a second whatever arrives.

## What it costs

On a crowded host, a message with a handle that has been held for 20 s can arrive 0.2 s late, and the benchmark
does not time those. A program that keeps a handle for long and then needs it delivered at once pays that, unless it
sets `--slack-limit 0`. `flush` hurries the link, but not the receiver's waking.
