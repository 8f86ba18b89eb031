---
topic: Streams and teams
summary: "How ranks that were launched apart meet under a name."
---

# Joining a team by name

## The problem

`Team(worker, ids)` needs every rank's id. Two programs that were launched apart had to swap those themselves, and again after each death.

## The options

| where ranks meet | why not, or why |
| --- | --- |
| A published name for each rank | It outlives a rank that dies while it waits, and would be saved in checkpoints. |
| A new kind of entry in the log's table | It is exact, but adds rules and a wire format for a call that is made once in a job. |
| Messages to one named worker of rank 0's | If rank 0 comes last, it can't tell which of two joins of one rank is the later. |
| **A second, named worker for each waiting rank** | Taking over a worker's name already has the meaning that is wanted: the log orders it, the loser is told, and a death frees it. |

The first three were not built. The price of the last is that `workers()` lists one more worker for each rank while it waits.

## The rounds

Rank 0 waits for every name, asks who is there, offers the list of ids, and confirms it. One round less would let a rank time out after it had answered, and the others would then wait for good in
a team that it never made. With the offer, a rank has made the team before anyone can return, and ends it with `PeerGone` if it gives up. A rank that has accepted waits two seconds beyond its deadline, to make that rare.
The team's name has a random id from rank 0, so no two joins are of one family, and an unused team holds up no later one.

A join of four ranks on two nodes and three shared cores takes 6 to 9 ms. Rank 0 looks the names up in turn, and sends each rank the whole list. With a thread for each rank in one Python process, 16 ranks took 34 ms and 300 took 650.
