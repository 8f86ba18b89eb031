---
topic: The replicated log
summary: "Followers take a batched feed, and voters catch up by it too."
---

# Voters and the feed: one way to catch up

The cluster's control state moved from a registry into one Raft log. A cluster has up to a thousand
nodes, any of which may have to vote next, and most of which only read. So the questions were how the
readers get entries, and how a reader becomes a voter.

## How followers get entries

| Option | Numbers | Verdict |
|---|---|---|
| Every node a Raft learner | In a prototype, with 600 learners and 100 writes a second, the leader was full and a commit took 43 ms. | No. |
| **A feed of committed entries from any voter** | In the same prototype, with 1,000 followers, a commit took 0.3 ms and reached them in 13 ms. | Chosen. |

The feed is batched at 20 ms, but a call should not wait that long. The plan was to feed the one
entry that a call awaits at once. That needs the feed to know what each entry means. Instead, whoever
asks an awaited question is fed everything at once for 50 ms. If the answer takes longer than that,
20 ms more hardly shows. A first thought was a whole second, but a busy host reads once a second, so
nobody would ever have been batched. In virtual time with 1 ms hops a claim takes at most 3 ms.

An idle follower costs four packets a second: two renewals and two beats. The keep-alives in both
directions are due after 600 ms, just later than those, so they are never sent while beats flow.

With 60 real nodes on one machine of 32 cores, which other work kept at a load of about 50 (one run each):

| | one arbiter | five voters |
|---|---|---|
| the leader's control thread, idle | 0.83% of a core | 0.91% |
| the median host's | 0.029% | 0.028% |
| until every host has claimed a name, one after another | 0.33 s after a pause of 20 s ends | 1.23 to 1.62 s after the leader is killed (four kills) |

A follower keeps asking the node that it follows until a better one answers. That is why a paused
arbiter is in use again at once: its followers' questions are already waiting for it.

## How a voter catches up

raft-rs has snapshots of its own, as one message. Followers need paged snapshots anyway, so using both
would have meant two ways to catch up, of which one ran almost never. Raft's are now never made:

- A follower that applies the entry which names it a learner starts Raft from its own table, at that index.
- A voter keeps only 256 applied entries in Raft's log. One that is further behind the leader is fed like any follower.
- When the feed takes a voter past its own log, Raft is started afresh from there, with the same term and vote.
  A tail that contradicts a committed entry could never be committed, so dropping it is safe.

So the roster in the table is the only record of who votes, and Raft's configuration is derived from it.

## Changing voters

One learner at a time, and always through a joint configuration. The leader's clock for silence is its
own ticks, which are not made up after a pause. A leader that is to go hands over inside the joint
configuration, and its successor ends that. So raft-rs's habit of letting a removed leader lead on never matters.

A new leader knows nothing of when the others were last heard, except for its predecessor. Counting
that one's silence from its last heartbeat saves up to 1.5 s in replacing it.

In virtual time, with 1 ms hops:

| | runs | least | median | most |
|---|---|---|---|---|
| leader killed, until all of 7 hosts have claimed a name | 300 | 0.85 s | 1.03 s | 1.73 s |
| leader and another voter killed, until five live nodes vote | 50 | 2.52 s | 2.73 s | 3.24 s |

Eight leaders of twelve hosts, killed 3 s apart, stopped the log in none of 30 runs.

## What went wrong

- **A sole voter said at once that it might stop.** The answer rested on a review of the voters from before it had resigned.
- **A voter that could no longer dial the leader lost its lease.** It heard heartbeats, so it looked for no other way, and its
  renewals went nowhere. A follower now answers along the connection on which it was asked.
- **That fix made another fault.** A learner that could not dial the leader now passed its trial. As the only incoming voter it
  could not win the hand-over, and the log had no leader. A learner's report of its trial is now the one message that it must dial for.

## What is left

The voters are spread as well as their number allows, and the number is never lowered for the spread's sake. With racks of five, one and
one hosts, five voters have three in one rack, although three voters would survive its loss. `status` names the rack.

## Building raft-rs

It runs a `protoc` that comes inside the crate `protobuf-build`, for x86-64 and AArch64, and needs only glibc. So the build needs no new
package. The wheel's build did break: `raft-proto` and `fxhash` are published without the text of their licence.

## The rules in detail

[The manual](../../docs/internals/log.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

A spare is a learner until it has caught up and dialled the leader, and every voter that answers has dialled it. One that takes over 2 s is the last resort for 30 s, and stays a learner while no other change is due. A leader that is to go hands over first.
A joiner is **settled** once the leader has no such change left to make, and has since heard every voter or found it silent. Its predecessor may be one.

Every other node follows one voter, which it dials. That sends it the committed entries, in batches 20 ms apart, but at once for 50 ms after a question that a call waits on.
A batch for over 64 followers is spread over 0.5 ms for each, and at most 250 ms. From 128 members, those that have lost the leader search for it less often, in proportion.
A node whose connection ends, or that has had no way to the leader for a second, tries the voters and its join addresses, and one more member each second. Any node that follows a voter serves entries, and relays questions.
A read asks the leader for its commit index, which a majority confirms, and then waits to apply that.

Voters invite whoever waits at one of their join addresses every second, and so does any node that has no leader. So nodes that are restarted together at all of those addresses find their cluster again, and `init` is refused. A node that is stopping takes nobody in once its handover has ended.
A node invites nobody at an address where it has met a cluster that was founded later, and a restarted node takes no invitation from a cluster earlier than the last that it shared, if that had the same secret. One that never joined, and no longer hears any node that did, counts as having no cluster.
