---
topic: Moving and keeping bytes
summary: "Forwarding whole connections round a broken pair, and expelling a host that reaches only the registry."
---

# Detours

## The problem

With two hosts cut off from each other but not from the rest, their messages waited for as long as the cut lasted, 120 s when we tried, and so did the freeing of
whatever each held of the other's. Both renewed their leases, so no expulsion ever settled it. `status` on a third host called everything reachable.

## What the third forwards

| how | for and against |
| --- | --- |
| A link's frames, as messages on the third's own links. | The simulator would see it. But the third would have the plain text, or frames would need seals of their own. It would queue for two others, with back-pressure to invent. Pulls and operators' questions would each need a second mechanism. |
| Nothing: move the values to keepers that both reach. | That is what repairs already did. It does nothing for a message. |
| **The whole TCP connection, beneath TLS.** | Chosen, and the only one built. The third's part is 50 lines. Numbering, acknowledgement, keys and rule 4 stay end to end because nothing above the handshake knows. TCP is the back-pressure. |

The protocol already had to survive connections that come and go, so a change of path is just one more of those. The price is that the simulator does not see detours: a cut there is one with no way round.

## When to take one

From here, a cut and a dead or paused peer look the same. So nothing is inferred: a *probe* is a whole handshake with the peer, and a path is taken only once it has answered.

These are from network namespaces on one busy machine (load about 30 on 32 cores). Six hosts exchange 1 MB values, while the two send each other a handle every 20 ms. Each row has three cuts both ways, and three one way.

| a path is doubted | longest wait of a message, s | cuts that started a repair |
| --- | --- | --- |
| never, as before | as long as the cut | not counted |
| after 2 s, when a link dials again anyway | 2.53, 2.53, 2.55; 2.50, 2.53, 2.51 | 1 of 6 |
| **after 0.75 s, or 0.5 s for a pull or a handshake** | 1.09, 1.28, 1.05; 1.05, 1.28, 1.27 | 0 of 6 |

The second row is a change of two constants. It meets the 3 s too, but races with the 2 s after which a keeper is replaced. Dialing again sooner was no answer, since a new connection
rewinds the link, which on a slow one is lost work. Hence the probes, which touch nothing. The direct path was back within 1.2 s of each healing.

A fetch through the third took 1.1 and 1.8 ms for 1 MB, against 1.0 and 1.2 directly, and 34 and 34 ms for 128 MB, against 17 and 39. Those are medians of two runs, with no real link to share.

## What we got wrong

**The first path to answer is not the better one.** When a host wakes or is plugged in again, all paths work, and a new probe beats an old one that waits for TCP to send again. So the present path gets a second probe after
the other has answered. Without that, both cases of the test for it take a detour and blame the network.

**Eight thirds at random were not enough.** With two racks of five cut apart and two hosts that reached both, one of 18 conversations waited 6.0 s: its search had missed both.
A search now tries up to 24, 50 ms apart, and first those that already forward for this node. Of 45 conversations, the worst then waited 1.67 s. Trying every member at once would cost 3,400 handshakes for each dead host among 60, all of which wait in a paused host's queue.
So a search that follows a failed one tries only two.

**Two was too few after a join.** The audit restarted the only third. The links came back as soon as either end found it, but each end finds its own path, and a long body's pull waited up to 40 s for the right draw. A join then brought two full searches, and the audit still saw 3.6 s, spent waiting for the search that was under way. So a join now ends that one.

## A host that reaches only the registry

No detour helps it, and it kept its lease for good. It should count as silent.

| who decides | |
| --- | --- |
| The host stops renewing when it hears nobody. | The first idea, since the lease would then do the rest. But the last survivor of two would stop for good. And if it goes on while most others' leases have stopped, then with the whole network down some stop, the rest go on, and those expel them for nothing. An idle host does not even know. |
| Most members doubt it. | That is enough to take over a group, where a mistake costs copying. An expulsion ends workers. |
| **Every member that answers doubts it, and they are a majority.** | Chosen. With the whole network down there is no such majority. |

Expelling it was not enough. It would join again at once through the registry, and the clean-up after its expulsion would wait for the report of its own new self. So an expelled host first has to reach half of the members that
are renewing. Reaching any one would not do: two that are cut off together would let each other in by turns. `KeepStranded` and `RejoinStranded` leave out the two rules, and the simulator catches both.

## The tests that changed

A cut between two hosts used to mean that they could not talk. Where a test was about that, it now also cuts each of the two from half of the rest, so that no third reaches both, and every other pair has a detour.
That is `part` in the check's plan, for `partial`, `partial-long` and two tests in `membership/test_lost_hosts.py`. Their seeds, times and limits are the same.

| test or judge | change | why |
| --- | --- | --- |
| the check's judge | A minority that is cut from all the rest for 25 s may be expelled, and after 33 s must be. It used to be a violation. | That is the new rule. |
| the simulator's oracle | An expulsion is also explained if most members had a cut from that node, and one for 29 s in all. | The same. |
| the simulator's steady faults | Groups may change again after such an expulsion, and an absent keeper may be given up late. A host that is cut from all its peers must be out after 33 s, and stay out. | The expulsion comes in the middle of the 90 s. |
| `an_owner_that_nobody_hears_tries_no_host_twice` | It runs with `KeepStranded`. `an_isolated_backup_seizes_nothing` runs both with and without. | They need a host that stays a member for minutes. |
| `test_a_value_whose_keepers_are_cut_off_is_unavailable_and_then_whole` | `expel_after` is 60 s in place of 6. A new test has the 6 s, and expects the expulsion. | It is about keepers that are still members. |

The check's new rule, that no message waits 3 s, does fail on the build before this one: messages took up to 39.5 s. Its first version went by when the receiver saw a message, and blamed a detour
for workers that were stuck in a `flush` to a third host. It now goes by the messages that are ahead of it in the same mailbox, and by [when that was last empty](../runs/test-changes-sick-hosts.md).

## A pair that is only busy

In a gather of 112 values of 6 MB on links of 80 Mbit/s that queue 400 ms, `status` listed one broken pair in one of six looks. With queues of 20 ms, and 56 values of 12 MB, it listed none. Every put was saved.
Our guess is that the direct probe's packets were dropped and the third's were not. It was left so. Bytes that still arrive on old connections are no proof of the path, since a firewall may drop only new ones, and a detour ends by itself.

## One miss that we did not explain

In one run of `lose-two-apart,partial-long` with the workers' faults (seed 12, on a busy machine), a ticket's load took 7.1 s, which is a little more than the judge allows. No cut or detour was in force.
Its owner had been killed, and the host that then took the group's 31 values was under a `delay`. Such a repair by itself takes as long as it did before detours: 5.7, 5.7 and 5.7 s for 26 to 37 values, against 5.7, 5.7 and 6.6.
We changed neither the repair nor that limit.

## The corners

These are too fine for the manual.

- A [detour](../../docs/operations/failures.md#when-two-hosts-cant-reach-each-other) has one third host, never two, and takes about ten round trips more than its 1.3 s to set up. With no such host, messages between the two, and the freeing of what each holds of the other's, wait until the cut heals.

A host that is so short of processors that most of its connections are slow to open looks for a third less often, and may take longer.
A path that loses only large packets counts as cut. Messages that meet one wait 2 s, and then go in small packets. The third keeps a quarter of its open files for itself, and closes idle connections of others to do so.
