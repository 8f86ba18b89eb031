---
topic: The replicated log
summary: "What keeps a returning voter from recovering into a second cluster."
---

# Hearing of a later generation

[Bug 3006](../bugs/3006-a-returning-host-forks-the-cluster.md). One of two voters recovers by itself once the other is proven dead. That is wrong if the other had first gone on alone, on an operator's mistaken word.

## The rule

**A recovery is never whole once its node has heard of a later generation, and that generation makes itself heard.**

| part | why it is needed |
| --- | --- |
| A node remembers that it has heard of one. | It used to stop voting, and still count its own sealed log as enough. Now only `moorings recover` can go on from there, in doubt. |
| The roster lists the voters that a recovery left out, and voters call on them every second. | The returning host knows only the address of the node that is being restarted. The call is a survey, since an invitation would capture a new node at that address. |
| A recovery that nobody asked for waits 1.75 s after a proof of death. | The cut may heal just as the successor starts. A call comes each second, and a dial may have to be repeated. |
| A node keeps the ids of such generations in a file beside its socket, for its successor. | No node of the later generation may be within reach ([bug 3283](../bugs/3283-an-unheard-generation-is-forked.md)). The file only ever refuses a recovery, so no old state comes back from it. |

We first waited 2 s, which missed the 5 s that a test allows two hosts for a restart. Never recovering unasked would be safe, but two hosts are promised to survive a restart.

## Checks

`testing/sim/tests/generations.rs` declares half of the voters dead while they are only cut off, and heals the cut while the rest are stopped or killed, and restarted.
It objects if a voter has a leader in the old generation, or the log forks. 200 seeds pass, and with the flaw `IgnoreLaterGeneration` one of the first 30 fails.

## What it costs

- After one of two voters is killed and restarted, the log is back 1.75 s later.
- Each voter dials up to 16 addresses that may be dead, until nodes join there.
- The roster and a generation's first entries have a new field.

## What is left

The file now [outlasts a reboot](notes-for-a-successor.md). If the successor's disk was wiped, it recalls nothing. The returning host then recovers alone, unless a node of the later generation reaches either in time.
That takes a false `--dead` or `--without`, as do two clusters whose voters were only cut apart. It is [bug 3864](../bugs/3864-an-emptied-folder-lets-a-generation-fork.md).
