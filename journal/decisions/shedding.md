---
topic: The replicated log
summary: "A full host moves away the values that it has put and keeps only for others."
---

# Shedding

## The problem

[Moves](overdrafts-and-moves.md) took backups off a full host, but never the values that it had put itself. So a producer that handed everything on got `StoreFull` once it had made one store's worth, beside hosts that were nearly empty.

Ten real nodes of 64 MiB were filled with values of 0.1 to 1 MB until the first `StoreFull`. The owner of each was drawn with weight 1/rank^skew. The figure is the share of all the stores that the values and their backups had then, from one run each.

| each value is | skew | before | after |
| --- | --- | --- | --- |
| sent to another host, and dropped | 0.5 | 99% | 99% |
| | 1 | 55% | 99% |
| | 2 | 31% | 99% |
| published, and dropped | 0.5 | 99% | 99% |
| | 1 | 62% | 99% |
| | 2 | 33% | 99% |
| held by its maker | 0.5 | 98% | 99% |
| | 1 | 62% | 62% |
| | 2 | 33% | 33% |

In the last two rows one host's own workers hold a whole store of their own values, which is a real shortage of that host's. The slowest put of a run took up to 4.9 s before, and 4.2 s after.

## The rule

**Once a put has waited 1 s for room, its host also offers its open groups in which over an eighth of the bytes are held by none of its workers.** It goes on for 2 s after the last such wait.
The rest is an ordinary move: backups go first, the taker must stay less full than the giver was, and the giver keeps its copy until the taker has everything. It needs no new message.

| option | outcome |
| --- | --- |
| Shed at the first wait. | Not built. A producer that a quick consumer throttles waits all the time, for room that comes back by itself, and each change of owner costs every host a report. |
| Shed what the host's own workers hold, too. | Not built. It would mend the last two rows, but a worker would then fetch its own values over the network, and need the same room to do so. |
| Shed only groups of which nothing is held. | Not built. One kept handle in a thousand would pin every group. |
| Shed a group of which anything is for others. | Not built. One published body of 100 bytes would move a group whose arrays are all in use. |
| Count each group's held bytes exactly. | Not built. That is work in every handoff. A slice of each group is looked at instead, and only while a put waits. |

## How far others fill

At first they filled completely, which gave the figures above and [bug 5811](../bugs/5811-shedding-fills-the-consumer.md). Now they fill to half, and to seven eighths once a put has waited 10 s.
With that, values that are sent on fill the ten nodes to 94%, 98% and 92% at the three skews, in one run each. The slowest put takes 1, 11 and 12 s.

| option | outcome |
| --- | --- |
| Half, always. | Not built. It gains nothing at a skew of 1, where the cluster was already 55% full. |
| Seven eighths, always. | Not built. A consumer whose workers use the half that the manual gives them would be stuck behind a producer that it only throttles. |
| Keep room only on hosts whose workers hold the values. | Not built. The consumer of a name or a ticket is not known beforehand. |

## The simulator

`layouts/filling.rs` fills ten hosts with skews of 0.5 to 9, two or three copies, and with or without racks. Makers keep none, a quarter or all of their values.
It objects to a refusal unless the cluster is 85% full, or the host's own workers hold 80% of its store. With the flaw `NeverShed` it objects within eight seeds.
Before those limits, in 500 seeds, every refusal that such workers did not explain came at 97% or more. So it did in 100 seeds with four hosts, and in 40 with thirty.

## What it costs

- One producer that nobody keeps up with can now fill seven eighths of the cluster, after one wait of 10 s. Before, it stopped at its own store and as much again in backups.
  A consumer that has been away for that long then [works in an overdraft](../bugs/6169-shedding-wedges-a-late-consumer.md), or in an eighth of a store if the job has no memory for one.
- A group that has been shed is closed, and stays in the view until its last value is freed.
- A put still waits only 20 s. If one group takes longer to copy, it raises `StoreFull` while room is on its way.
