---
topic: The exchange, and scale
summary: "When a wait for safe mail may end, what close and an exit do if it can't, and how a slow deputy is got round."
---

# A wait for safety succeeds only with safe mail

**The problem.** [Safe mail](safe-mail.md) let `publish`, `dumps`, `close` and an exit go on "if no host can take the mail", and judged that by whether a deputy was at hand just then. An election ([6004](../bugs/6004-dumps-does-not-wait-during-an-election.md)), a cut ([6162](../bugs/6162-close-returns-before-mail-that-a-cut-loses.md)) and one late answer ([6001](../bugs/6001-one-late-answer-switches-safe-mail-off.md)) each made that false for a moment, and mail was lost after a success.

**The rule.** Such a wait ends early only in a view of two hosts. Every other one ends when the mail is safe, when its receiver's host is expelled, or with an error at the call's limit.
So a third host that is full, drained or silent now holds a `publish` up until the receiver's host answers or is expelled, which is at most 30 s.

## What `close` does after its 5 s

These were weighed, and only the last was built.

| option | verdict |
| --- | --- |
| Wait as long as a `publish` would. | A cut that heals would then raise nothing. But a job that is ending has only seconds, and a paused node can't be told from unsafe mail without a second answer. |
| Print, in every language. | No old program could break. But the exit code stays 0, so a batch system counts the task as done, which was the harm in 6162. |
| Raise in Python, and print where there is no caller to tell. | Chosen. `moorings_close` returns nothing, and an exit's code is the program's. A block that is ending with another exception keeps that one. |

The cost is a needless error: on a very slow link, or with its own node paused, `close` raises although the messages then arrive, or had long arrived. The error says so. A worker that has sent nothing to another host since its last `flush`, `publish` or `dumps` never gets it.

## The guard against overload

To drop it would have been simplest. But a deposit may need a new connection, and [dials are what an overload feeds on](overload.md). So deposits go by the sign that repairs use, that most peers are late twice running.
Doubting most neighbours still counts, but for those that the beats miss too, since a lost rack is no overload.

## A slow deputy

| option | verdict |
| --- | --- |
| Choose hosts that are known to be slow last. | Built, and not enough: a host that has had no puts knows of none. |
| Replace a deputy when the unsafe mail is too old. | Not built. The next starts from nothing, so with a large backlog, or a slow link of the sender's own, none would ever catch up. |
| Feed a second beside it while the unsafe mail is 1.75 s old. | Chosen. It needs no new state, since the one that has less is released as before. |

The second deputy also hid the flaw `SilentDeputy` from 5,000 seeds, since it goes round a silent first one too. That flaw now leaves out both rules.

In the scene of [6003](../bugs/6003-mail-goes-to-a-slow-deputy.md), 135 messages of 135 now arrive, where 60 to 90 did.
