---
topic: The exchange, and scale
summary: "What went from all to all, and how 512 nodes collapsed on busy cores."
---

# Many hosts

The log had never run on more than 60 hosts. `moorings bench scale` now runs any number as processes. Unless a figure says otherwise, it is from a single run on 24
cores that other builds and tests kept full, with a load average of 70 to 500. So trust the counts and CPU seconds more than the waits.

## What went from all to all

At 120 hosts the start took 12.8 s and 0.56 CPU seconds a node, and an idle node had 479 sockets. Reading found these.

| what | now |
| --- | --- |
| `LocalCluster` asked each node for the status, and each asked every other. | It asks each for its own view. |
| Every node opened a bulk connection to every joiner. | Only to the other keepers of its groups. |
| Every node sent every joiner an empty report. | A node that joins after a barrier has no part in it. |
| A barrier's reports. | Only those with content go. A gatherer's word stands for the rest. |
| A worker's going. | It goes where there is a link. A node that cares has asked, and so has one. |
| A joiner asked every member about repairs. | If no member has ever left, it watches their renewals. |
| Every member tried every suspect. | A sample does, which grows while it agrees. |
| Each survivor dialled each dead host twice a second. | Eight dials a second for them all. |
| A beat, which names every member, came up to 100 times a second. | That limit falls with the square of the members. |
| A node that met one wall sent padding to every member. | To four. |
| Searches for detours were rationed only once handshakes *succeeded* slowly. | Vain probes share a budget. |

Most of the new rules begin above 64 members. Below that, a mesh is quicker: no first message or fetch waits for a handshake, and a barrier takes one hop in place of a window and four.
The checks reach the other rules by lowering `Settings::mesh_limit`, as `moorings-sim seeds --gathered` does.

## Choices

**The links could not go alone.** Without the joiners' reports but with the old barrier, the first death among 512 hosts would open 130,000 connections at once. So the barrier, the
goings and the joiner's questions changed together, and have one figure between them.

**A gatherer, and not the log.** Renewals could carry the barrier that each node has reported for. That needs no more sockets, but it would stop frees during an election, and the model of the
six rules has no log. The gatherer has a link to every member, and its death is a barrier like any other. The cost is that one pair which has business and can't talk now holds up every owner's clean-up.

**The gatherer is the newest member.** It was the oldest at first, and the model then missed the planted flaw of reporting before the acknowledgement: the oldest survivor was also the new owner, so one link kept the order.

**The sample grows.** A fixed one would need new rules for stranding and for "most members doubt it". With eight more for each doubter, both stay as they are, a few seconds later. At first it grew until the suspect had lapsed.
A test showed that a dead host's fellow keepers all doubt it before that, which sent 64 others to try it.

## The collapse

The first run of 512, with all but the last two rows above, never finished starting. 259 hosts joined in 11 s, and only 54 more in the next 76. The load average reached 1,750, and the profile was
TLS handshakes. The logs had 19,845 stalled links and 2,710 false walls, and no line about an expulsion. Overload looks like a wall to everyone at once, and each who saw one surveyed all the rest.

## Figures

| 120 hosts | start, s | its CPU for a node, s | an idle node's sockets |
| --- | --- | --- | --- |
| before | 12.8 | 0.56 | 479 |
| the view in place of the status, fewer bulk connections and fewer beats, which were not timed apart | 4.2 | 0.17 | 273 |
| and the barrier, goings, roll call and sample | 1.9 | 0.07 | 110 |
| and rationed searches and surveys, which do nothing here | 1.9 | 0.07 | 130 |

At 60 hosts a node has 242 sockets, and 0.36% of a core, against 0.44 to 0.51% at 120. When a tenth of 120 pause and die, the others' CPU over the next 40 s rose 2.5 times before, and now 1.8 times.
Their worst wait was 0.32 s, and is 0.22. Nobody live was expelled either time. With 2,400 names of each kind on 120 hosts, `connect`, `publish` and `lookup` took 5.4, 5.9 and 5.1 ms.

With every change, on 32 quiet cores, in one run each:

| 512 hosts | figure | target |
| --- | --- | --- |
| start, until all know each other | 4.4 s | 25 s |
| an idle node's sockets and CPU, over those at 60 hosts | 48 over 242; 0.49% over 0.37% | 1.5 times |
| a tenth pause and die: live hosts expelled, and errors | none | none |
| the others' worst wait; their CPU | **24 s; 4.3 times** (18.5 cores over 4.3) | 1 s; 3 times |
| `connect`, `publish` and `lookup`, with 10,240 names of each kind | **13.8**, 4.6 and **5.3** ms | 5 each |

## What is left

- [Since mended](overload.md): a failure among 512 still feeds on itself: that run had 9,778 stalled links between live hosts, and each node lost the leader about ten times. It was not profiled. Stalled links' redials and the log's
  searches have no budget yet, and each take-over is a view and a barrier. The run on busy cores has not been repeated since the collapse.
- Most nodes warn that there is no leader while 512 start.
- An all-to-all cost a node 1.1 ms a value at 12 hosts and 4.2 ms at 120, where it made 241 views. That has [its own page](cheap-views.md).
- No link is closed for being idle, so the first 64 hosts keep their mesh.
- `status`, a rejoin, a shut-off host's notice and `expel --dead` still go from one to all, or all to one.
- Every node applies every beat and copies every view, and both grow with the members.
