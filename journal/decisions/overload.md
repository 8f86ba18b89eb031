---
topic: The exchange, and scale
summary: "Why a failure among hundreds of hosts fed on itself, and the rules that stop it."
---

# A failure that fed on itself

When a tenth of 512 hosts paused and died, [the others waited for up to 24 s](many-hosts.md). Nobody had profiled that. Unless it says otherwise, each figure here is from one run, on eight cores of a machine that was busy beside them.

## What it was

256 nodes on eight cores never recovered. In 160 s they redialled 500,000 stalled links, lost the leader 5,000 times, and four live hosts were expelled. Compilers turned out to have been taking up to half of those cores in other runs, though only 3% in this one's profile.
That had 45% in the transport's threads, mostly handshakes, and 41% in the loop and the log's thread, mostly walking the view.

A handshake takes about a millisecond, both ends together. At 32 nodes to a core a node has 31 ms in each second, of which the calm load takes 8. So anything that has each node dial each other costs ten seconds of the whole machine,
and every limit of one or two seconds runs out meanwhile. Counting the dials by their purpose, and reading, gave these.

| what | why it grew | now, beyond a mesh |
| --- | --- | --- |
| A node that found a peer slow warned every member. | A paused host is slow, and then so is everyone. Among 192 hosts, 43 verdicts made about 8,000 of 20,000 dials. | It warns nobody. It compares the suspect with a peer that it is connected to, and saves up two trials, not eight. |
| 16 members tried each suspect, and 8 more for each doubter. | In an overload all are suspects, and those that try one come to doubt it. So the sample grew to all, for all. | Its neighbours try it. A node turns to two strangers a second, and to none while it and many others are in doubt of their peers. |
| A link that was quiet for 2 s was dialled again. | The peer was only busy, and now had a handshake too. | Unless TCP is sending a packet again, such redials get one in 4 s between them. |
| Each change of opinion sent a renewal at once. A follower that missed the leader asked eight times a second, and dialled a member each second. | The leader has one share of the cores, and everyone's work. | Opinions wait for the next renewal. Searches slow down with the size of the cluster. |
| Each look at the peers, each of the window's turns, and the chores went through all members or groups. | Chores ran 50 times a second while any link waited. | They go through the links, and a link that only waits is looked at four times a second. |

The guess beforehand was redials and the log's searches. They kept the collapse up, but the warnings began it. What views cost, and puts that tried ever more groups, is in [opening groups](opening-groups.md).

## What each gains

A tenth of 256 pause for 5 s and die. The figures are for the 10 s from the pause, before views became cheaper.

| | worst wait, s | the others' CPU, s | connections opened |
| --- | --- | --- | --- |
| with every rule | 0.36 | 38 | 2,700 |
| but for those of trials, and with full searches for detours | 3.4 | 68 | 38,800 |
| but for those of links | 1.4 | 42 | 3,700 |
| but for those of the feed and its searches | 0.88 | 40 | 2,800 |

With no fault, 10 s take about 18 s of CPU. An earlier run with every rule had a worst wait of 1.7 s, so only the counts tell the smaller changes apart.
The rules for suspects and the cheaper turns were not timed apart.

## On 512 hosts

With these rules and [cheaper views](opening-groups.md), on 32 quiet cores. *Before* is the one run of [many hosts](many-hosts.md), on another such machine, so the two did not run in turn.

| | before | now, in three runs | target |
| --- | --- | --- | --- |
| a tenth pause and die: the others' worst wait, s | 24 | 0.66, 0.22, 0.33 | 1 |
| their CPU in the next 40 s, over that with no fault | 4.3 | 1.08, 1.14, 1.08 | 3 |
| stalled links | 9,778 | none | |
| `connect`, ms | 13.8 | 3.7, 3.4, 3.2 | 5 |
| `publish` | 4.6 | 4.0, 3.9, 3.7 | 5 |
| `lookup` | 5.3 | 4.4, 4.2, 3.9 | 5 |

In the `overload` row the same failure meets nodes that have four cores between them. Values then waited for up to 41 s, and there were 103 views in place of 13. Nobody live was expelled, and the cluster was at rest 3 s after it had its cores back.
192 nodes on one core took 5 s. A mesh of 60 that had a third of a core for 36 s took about as long.

## Slack

A peer that is unheard for 2 s is replaced, which adds views and copying to an overload.

**The first rule lost.** Once a doubted peer had answered, all got twice that wait as slack, which then shrank ("Bound what a node does about suspects beyond a mesh"). But a cut that heals looks just the same.
The simulator found repairs that came too late in 23 of 400 seeds, with `--gathered --ambush --steady`.

**What tells them apart** is that a cut makes one answer late, and an overload each. So slack now needs most peers to be late twice running, and ends with their next prompt answers ("Give slack only while most peers are late twice running").
The price is that the first seconds of an overload can start needless repairs. They can't be told from silence, which must be repaired in time.

**A test found an older hole.** If the leader hears only a quarter of the members, a sample of 16 may have none of those in it, and a host that answers was expelled. The sample now grows as the heard get fewer.

## The feed

The leader sent each batch to all its followers at once, up to 50 times a second. Over 64 followers are now fed two at a time, 1 ms apart. One whose call waits is fed at once, as before, and so is one that meets a later view.
It costs others up to 250 ms in hearing of an entry.

| 256 hosts, 5,120 names of each kind: median and worst, ms | `connect` | `publish` | `lookup` |
| --- | --- | --- | --- |
| all at once | 2.1, 30 | 2.0, 26 | 2.6, 14 |
| in a round | 2.3, 33 | 2.9, 7 | 3.1, 7 |

So at that size it helps only the worst calls, and the medians are no better. At 512 it was not timed by itself.

## Damaged copies

A joiner beyond a mesh asks nobody before its ready line, unless the view shows that somebody has left. No view shows a damaged copy. So renewals now carry one bit for that, and a joiner that has seen it asks everyone.
Asking only those that set it would be cheaper, but a group can change hands between two answers.

## The check

`moorings check` had addresses for 253 hosts, three racks, and started its nodes one by one. With 256 hosts in ten racks, and one rack killed for 40 s, every promise held: once with an arbiter, and once with five voters, of which the leader was in that rack.

With the voters, 27,000 links stalled after the load had ended. The first guess was the workers' goings, and a weakness in the rule for busy peers. That asked whether the socket's queue was empty,
which it may not be for 40 ms after any write. It now asks whether TCP has timed out, but the storm stayed. Counting dials showed 70,000 in three seconds: the check itself had come to run `status` on every host at its end. Now eight do.
Among 70 hosts, with packets really dropped, a detour still took 1.3 s, and a message came 0.1 s after a cut of 7 s had healed.

## What is left

- In a mesh nothing of this applies. A proxy that takes bytes and passes none looks like a busy peer, and [going by that once broke the 3 s of a detour](../bugs/155-sixty-nodes-on-four-cores-congest.md). Beyond a mesh, a detour round such a proxy now begins 1.25 s later.
- Beyond a mesh a search tries two thirds, and vain ones come every 6 s. So a third that few members could be is found slowly.
- Beyond a mesh, each host finds a slow one for itself, and a broadcast is not warned of it.
- `status`, a rejoin and a shut-off host's notice still go from one to all, so `stats()` on every host at once takes a handshake for each pair, and a link for each late answer. 256 nodes on eight cores then needed 48 s to come to rest, and expelled nobody. No link is closed for being idle.

## The rules in detail

[The manual](../../docs/internals/membership.md) has the outline. These are the finer rules and thresholds, in the code's own words, as they stood at commit dfe92152.

Beyond a mesh, overload makes every member a suspect at once, so nothing that a node does about one grows with the cluster:

- A suspect is tried by those that probe it anyway. While it renews, 8 more do for each that doubts it, so a true doubt soon brings them all. But no node turns to more than two a second.
  The rest call a lapsed node unheard on its neighbours' word. If none speaks for 4 s, 16 others that the leader hears try it. So they do after 15 s if most members have lapsed.
- While most of a node's peers take over 0.5 s to answer, twice running, each gets four times that as **slack** before it is unheard. One that has lapsed gets at most 2 s.
- Redials share a budget: eight a second for lapsed peers, and one in 4 s for peers whose kernels still acknowledge packets. Vain probes for detours get one in 2 s.
- A node looks for a wall before four members, and not all. It tells nobody that it has found a peer slow.
