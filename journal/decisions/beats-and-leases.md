---
topic: The replicated log
summary: "One clock that stands still with the job, and four rules that the old scenes overturned."
---

# Beats, leases and cluster time

**The problem.** With a registry, every node read every lease each second and judged every other by its own clock. Each bug about time added a kind of lease (missed, lapsed, revoked) or an excuse,
until `silence.rs` kept three counts for each peer and `membership.rs` had 791 lines. Four bugs were still open: [59](../bugs/059-stranded-worker-keeps-its-handles.md), [109](../bugs/109-pause-of-over-30-seconds.md),
[863](../bugs/863-a-pause-that-begins-with-a-long-outage.md) and [1571](../bugs/1571-a-suspension-just-after-a-cut.md). All came from one lack: no clock that everybody shares, and that stands still when the job does.

**The choice.** The leader appends a beat twice a second, with the renewals that it has heard and a cluster time. [The protocol](../../docs/internals/membership.md) has the rules. The old scenes were ported first, and these are their figures,
with five real hosts, a real table and sequencer, steps of 25 ms and 20 phases of the beat:

| fault | survived up to | expelled from |
| --- | --- | --- |
| pause | 29.7 s | 29.8 s |
| cut from everything | 29.2 s | 28.7 s |
| cut from all but the log | 31.3 s | 30.3 s |

A host that stays away is expelled after 31.5 to 31.9 s, or up to 35.3 s with an election of 1.5 s just then. Real networks take a second or two to notice a heal, so the promise for a cut is 27 s.
That is a loss: a cut of 29 s used to be survived, and one of 33 s sometimes too. No rule gives both limits, as bug 109 shows, and the stated one is 30 s.

## Where the first design was wrong

Each was put back to see the test fail.

- **Stopping a silence at 20.5 s** while the leader misses most members. The number came from the registry's outages. A host that had lacked the leader for 3 s, and was then paused for 29 s, was expelled.
  A member's word that it has just reached a host is as good as a renewal for everything but the lease. So the silence stays at 1.5 s. Zero would let a pause of 33 s pass, since that word is up to 1.75 s old.
- **Reporting the last beat's time, plus the time since applying it.** A leader that loses its quorum has usually appended one more beat, which is committed when the outage ends. Every host then set its clock back by the whole outage,
  and a pause of 30 s across one of 24 s was survived: bug 863 again. A host now keeps its own count if that is ahead, by no more than it has run since it sent the renewal that the beat heard.
  Such a count can be too high, so it only moves cluster time. Steps, on which leases rest, go by lower bounds alone.
- **Stranded while all doubt it.** A joiner has yet to try anybody, so each join gave a stranded host a new lease. Not doubting is no evidence. Renewals now also name whom their sender has just reached, and only that ends a stranding.
- **Leaving a stranded host to its silence.** Members need up to 3.5 s to agree, so it went after 30.5 to 32.975 s, where the checker allows 33. Crediting a second to every stranding would, by arithmetic, have expelled one of 29 s that began with a link already cut.
  The host itself knows when it was last answered, so it resigns 30.5 s after that. The old test, which demands 32 s, passes unchanged.

## What a beat carries

Logging each member's doubts would let the table work out who is stranded. But when 500 of 1,000 hosts fall silent that is 250,000 ids. So the leader adds them up, and a beat has only counts and verdicts.
A new leader has gathered the doubts again before its first beat. The table then needs no settings and no flaws, and applying a beat is a few additions.

Members all try a doubted node, and not a sample of them, since each needs its own opinion to choose backups. It costs nothing while that node is silent, as a link has one probe at a time. This was not measured beyond 42 hosts.

## Starting quickly

A joiner would wait for a gathering and a beat, 1.25 s. A renewal from a node with no lease now hurries the beat, and a gathering ends once all are heard. Ending it then in every case looked right, and is not:
a paused arbiter finds each host's oldest renewal first, and would lose its own pause from cluster time. So it ends early only if the reports have caught up with the leader's clock, or nobody has had a lease yet.
Three nodes start in about 0.1 s.

## The rules in detail

[The manual](../../docs/internals/membership.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A beat adds its **step**, the time since the last but at most 3 s, to the **silence** of those that it missed. After 1.5 s of missed beats a node has **lapsed**. At 31.5 s of silence it is **marked**:
no later beat gives it a lease, and the next view expels it. The count began after its last renewal was sent, so the lease has run out first. This needs clocks that run at nearly the same rate, but not
clocks that agree. Silences are in the table, so a new leader inherits them.

A beat also has the **cluster time**. Each renewal reports the time of the last beat, plus how long its sender has run since. Cluster time advances by the leader's clock, but to at most 1 s past the
highest report. So it runs through elections, and stands still while a whole job is suspended. A step is never longer than that advance.

| the danger | the rule |
| --- | --- |
| A leader blames others for its own outage. | After an election, or 1.25 s with no beat, it **gathers** renewals for 750 ms, or until it has them all but a silent last leader's. It marks nobody for 3 s more. |
| An overloaded leader expels hosts that hear each other. | While most members have lapsed, the silence of one that a member still reaches stays at 1.5 s. |
| A host that only the log hears holds up every barrier. | It is **stranded** once most members hear most others, and all of those doubt it. Until one of them reaches it, beats add to its silence and give it no lease. |

- It has woken from a stop of 29.75 s, and cluster time advanced by over 28 s in that. It has no lease until a beat tells which.
- Its silence has reached 29 s, without its own stops and the steps of gathering beats. The table keeps the last that has ended. So a cut of 30 s always expels while there is a leader, and one of 27 s never does.
- It has been stranded for 28 s, and no member has answered it for 30.5 s.

## The corners

These are too fine for the manual.

- A host that reaches only an arbiter is expelled only if more than half the members hear each other, and none of those hears it. In a cluster of two, neither is.

Other hosts expel one that does not return after 31 to 33 s, or 37 s if the leader changes just then. No host that still answers is expelled
while the leader hears fewer than half of the nodes. A host that the leader hears is expelled only if a majority that hears each other does not hear it: within 33 s, or 36 s if it then loses the log too.

A command that has failed or was interrupted is not carried out later, unless it says that its outcome is unknown. Even then it does nothing to a host that has been heard since.
When most hosts fall silent at once, the rest expel them after 30 s if they still have the log's leader, and repair what they can.
