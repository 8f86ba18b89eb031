---
topic: The replicated log
summary: "Claims and publishes as entries, and readers that never write."
---

# Names on the log

**The problem.** Both kinds of name were records in a registry that could be emptied or go back. To notice that, every call began with a hearing of every member,
every claim was announced to every member, every node read all the names from time to time, and a restore rebuilt them from the keepers' memories. That took about 5,000 lines.
It still gave wrong answers (bugs 20, 25, 140, 240, 242, 305, 833, 861 and 921), and stopped answering while a sound registry was there to ask (bug 290).
With one log that can't go back, what was left to decide is below. It came to about 1,700 lines.

## A keeper must not act ahead of its log

A recovery may adopt the log of any one survivor. If a keeper has ended the old ticket and not yet applied the commit, the recovered name means an object that has been freed.
If it has saved the new ticket and not applied the intent, nothing ever ends that. Only the first option below was built; the others were weighed on paper.

| option | verdict |
| --- | --- |
| **The sender asks each keeper to say when it has applied the entry, and then goes on.** | Chosen. It costs a round trip before the save, and one before the answer. The same two messages confirm a publish, so keepers lost their notes of confirmed editions. |
| The message carries the index, and waits on its link, as one from a later view does. | The least code. But mail behind it waits too, and publishes are far commoner than views. A keeper that had lost the feed would hold up messages, which are promised to go on with no leader. |
| The keeper sets such a message aside, and lets others pass. | An end could then overtake its save, and leak the ticket. |

Nobody needs to wait for a keeper that a later view names, since it applied the entry on the way to that view. The model check gives each keeper the shortest log that it can have.
It finds both faults above as soon as the wait is taken out (`ActBeforeApplied`), and an unconfirmed publish likewise (`NoConfirmation`).

## A publish that fails needs no entry of its own

The old record had three kinds of attempt, and readers made a replaced worker's intent void, which was bug 921. Now the fence is checked as the commit is applied. An intent that fails
just stays an intent until its own node has ended the ticket. We first meant to turn it into a discard, which any node may end. But a sweeper's end could then overtake the publisher's save, on another link.
So only an expulsion does that, by when the owners have cut the publisher off.

## A take-over can't be called back

The old code gave a name back if the claimant had gone, which was behind bugs 445, 861 and 921. Giving back is no safer on a log: the old worker may have been refused in between. So a take-over is final, and three rules make a late one rare and honest.

1. The client first asks only that a leader answer a read. A timeout there has changed nothing. This is a connection of its own, since the client must know which side of the line its timeout fell on, and a notice on the same connection could cross with its giving up.
2. The claim names the holder that it saw. So one that lands a minute late takes nothing from a later holder.
3. Once it is sent, the client waits 2 s past its timeout, and then says that the outcome is unknown.

This is narrower than before in one case: a take-over that is held up for over 2 s past its timeout, and then lands, used to be undone as a rule. Now the holder loses the name, is told, and the name is free.

An `unpublish` reads first for the same reason. A publish need not, since its intent changes nothing that anybody sees.

## Finding a worker

A worker's cache of names is good for a second from the start of its node's last completed read. The node reads every 400 ms while it has found any name that is still held, so no sender stalls.
A renewal that a beat has heard is as good as a read, and would cost nothing. But it waits up to 500 ms for its beat, and the next beat is 500 ms later, which uses up the whole second.
`watch` and `recv(sender=…)` always read afresh when they ask the node. The feed may be 20 ms behind, and `watch` just after a `connect` on another host would otherwise say that nobody has the name.

What was lost: sends by name used to go on through an outage of the registry, by a roll call of all members. Now they wait for a leader.

## Slow readers

A lookup that keeps being outrun used to ask every node to put off its frees. It now appends one entry that changes nothing in the table. That bends "readers never write", but decides nothing.
Asking only the last publisher's node would not do, since the next publisher is the one that ends the old ticket.

## What it costs

`bench/published.py`: the median in milliseconds, with p99 in brackets. The new figures are of one run with one arbiter, on a machine of 32 cores with a load average of 72.
The old are [the earlier ones](published-names.md#what-it-costs), from another day, so only large differences mean anything.

| | a directory | etcd | the log |
| --- | --- | --- | --- |
| put and publish | 3.4 to 6.0 | 11 to 13 | 2.3 (7.4) |
| lookup and fetch | 0.4 to 0.7 | 2.3 to 3.0 | 0.8 (3.7) |
| the same, while the name is replaced without a pause | 0.9 to 1.4 | 2.3 to 3.3 | 2.0 (6.3) |
| publish 1,000 handles | 4.1 to 12 | 8.8 to 16 | 4.5 (9.1) |
| look up 1,000 handles | 1.6 to 2.5 | 3.0 to 4.6 | 3.5 (7.0) |
| list 2,000 names | 19 to 20 | 7.2 to 12 | 0.8 (3.5) |

## Testing it

The old tests held up a write with a proxy that read etcd's requests. The log's packets are sealed, so the new ones go by length. A name of 240 bytes makes the only long packet that a node sends to its arbiter,
and a firewall rule drops it until the test lets it through.

Real hosts also publish under random pauses, cuts, expulsions and snapshots. That passed 1,500 seeds, of which 60 stay in the suite, and fails on the fourth if the sweep is taken out.
The simulator does not run names.

Three of the new scenes failed at first, each by a wrong guess of the test's. Two looked a name up while its keeper was still absent, or might have been alive, which waits by design.
The third expected paused hosts to go on without a recovery that had left them out. They had applied nothing beyond it, so they rightly joined it.

## The rules in detail

[The manual](../../docs/internals/names-and-streams.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

- A claim first reads the table, so one that finds no leader changes nothing. It names the holder that it saw, and fails if another has the name by then. So one that is held up takes nothing from a later one.
- Without `replace`, it names a holder only if that one's node says that it has gone. It waits a second for that.
- A take-over can't be called back once it has been sent. Its caller waits 2 s past its timeout, and then says that the outcome is unknown. If it lands later, the name is released at once.
- A worker remembers the holders that it has found, and its node tells it when one loses its name. It may go by them for a second from the start of its node's last completed read, on a clock that counts pauses.
  A node reads every 400 ms while any name that it has looked for is held. Nobody is told that a name is vacant without a new read.
- A call that waits for a name, of either kind, sleeps until its node applies the entry.
