---
topic: Streams and teams
summary: "Which plans and writers end when one fails, so that no rank waits for one that has gone off to recover."
---

# How far a team's end reaches

## The problem

A rank that raises in one team goes off to recover, and other ranks may be waiting for it in another. With a plan and a writer, 3 random kills of 20 left ranks waiting for good (bug 6029). With two writers, two failures of three did (bug 6030).

## Options

| option | outcome |
| --- | --- |
| Put a writer's calls in its team's series. | Not built. Writers on their own threads, and a writer that outlives its team, would be refused. |
| A death ends every team that has that worker. | Kept. The end carries the worker's id, so ranks that hear it at second hand do the same. |
| A writer's end takes its team's other writers. | Kept. Writers that were closed, replaced or never opened are left out, or opening a stream again would end its own successor. |
| Any `PeerGone` from a writer ends its team. | Not built. A rank whose `with` block raised is still there, and the team may open another writer. |
| A team's failure ends its writers at once. | Built and removed. Ranks could no longer close a writer to keep their output (bug 6278). |
| Joining again ends the old team of that name and its writers, if one of them has failed since the team's last call. | Kept. It covers the two rows above for the guide's recovery, and acts only once the rank has plainly moved on. |

The rules are in `client/layers/ranks/kin.rs`.

## What is left

A rank that recovers without joining, and keeps its old team and writers open, is still waited for in those, unless a worker has gone. The rules live in the client, so the simulator does not run them. A seeded test on real nodes mixes plans, writers and joins, but only one of its six default seeds failed on the old code. The scripted tests are the sharper ones.
