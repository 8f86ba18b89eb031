---
topic: The replicated log
summary: "Why a long operation goes through the log in pieces, and why no call is refused for its length."
---

# The sizes of the log's entries

## The problem

Batches and entries were limited by their count of operations, and the transport drops a packet of over 16 MiB. So 300 writers that opened at once [stopped a cluster for good](../bugs/6022-writers-that-open-at-once-stop-the-log.md), and a save of many cursors [could never be loaded](../bugs/6021-a-save-of-many-cursors-never-loads.md).

## The options

Only the last was built.

| option | outcome |
| --- | --- |
| Raise the packet's limit. | It only moves the edge, and a beat would wait behind a longer entry. |
| Refuse a long operation, and count cursors against a save's limit. | Saves that are on the disk would stay unloadable, and a job's last save can't be refused. |
| Commit a load in several entries. | Readers would see a part of it. |
| Stage each of a load's streams in the table, and commit them by a short entry. | One stream with 100,000 items is 5 MB or so, and so needs slicing too. Marks and openings would each need a rule of their own, and staged streams a way to be cleared. |
| **Cut any long operation into pieces of bytes.** | Chosen. One rule in the proposer covers every kind of operation, now and later. |

A member's batches are applied once and in order already, so pieces need no numbers, and go when their member does.

## The limits

A batch has 128 KiB, which is also Raft's message and the feed's page. An entry is closed at 128 KiB, so it has 256 KiB at most. A round of the leader is closed at 1 MiB, and the next begins with the member that was passed over. Without that turn, members with low ids could starve the rest.

The round's limit was not in the first plan. A voter's report to a recovery carries all its uncommitted entries, so a thousand short entries would have been as fatal there as one long one.

## What it does not bound

The last piece is decoded and applied in one turn. That work grows with the load, as it did before. The scene of bug 6021 has a million cursors, and passes.
