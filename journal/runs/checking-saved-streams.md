---
topic: Streams and teams
summary: "A second reader's trials of streams in saves, and of a team's steps in C and Fortran, under faults."
---

# Checking saved streams, and steps in C and Fortran

A second reader tried to break [streams in saves](../decisions/streams-in-saves.md) and [steps in C and Fortran](../decisions/steps-in-c-and-fortran.md). The real nodes ran on a few busy cores, once each.

## What broke

- [Bug 5831](../bugs/5831-stored-code-named-a-moved-class.md): code in an older save named a class that had moved.
- [Bug 1424](../bugs/1424-an-empty-fortran-expression.md) also ends a team's writer, and there its message gave only the advice for `a(*)`. It now gives all three remedies.
- `salvage` left out a stream that was being read in five tries of six, since it holds nothing. The reference said so of objects only. It and the guide now say so of streams.

## What held

| trial | result |
| --- | --- |
| The recorder of streams, with a save every 0.3 s from a random host. Leaders were killed, paused and cut off; other hosts too, and stopped; stores were filled; two recoveries were forced. | All promises held. Another cluster loaded 179 saves. Each had its items, cursors and states of one moment within its call. The 14 that were begun in doubt raised `Unavailable`. `python -m audit.streams FOLDER --saves FAULT...` does this now. |
| 24 loads of two streams and an object, while the loader's host, the leader or another host died, or the leader paused | 20 loaded all, and four raised `Expelled` and loaded nothing. Memory came back. |
| 25 loads of earlier saves over a team's writer and a reader that were at work | Both were `Refused`, opened again, and met no gap. |
| 12 jobs under `--checkpoint`, whose writer and reader were killed about once a second. Two lost a host as they ended. | The state counted each of about 4,000 steps once. |
| Each file of the sample of version 4 with a flipped bit, cut short, or gone | Refused whole. Only `outline.json` made no difference. |
| Three ranks in C wrote 2,500 steps of changing size, with reversed and strided sections, short timeouts and forks in mid-step. Ranks and hosts were killed, paused, cut off and stopped, and stores filled. | Two readers saw each step once, and right. Memory came back. |
| 150 steps from Python, of 12 dtypes with records among them, in random strides and orders | Right. The last ten were right after a load too. |
| About 40 wrong calls in Fortran, and 40 steps in C, under valgrind. A rank that skipped a step, or closed early. | No invalid access, and in C no leak. Each refusal named its cause. |
| 64 hosts with five voters, whose leader was killed three times | They joined in 6 s. A `publish` took 1.1 s after each kill. |

One run of the recorder failed in its own stage. `LocalNode.id` stays as it was when the node started, so `leader` can't find a node that was expelled and joined again by itself. That run's faults were put in another order.

## The changed fault test

`tests/audit/streams` is at least as strict as before. All its checks of remains and memory still run, and run again after the load. A plain `Timeout` no longer has an excuse, whatever its message says.
The old rule 8, that a save is refused, is no longer a promise. The new one sees only idle streams whose cursors have done everything, so the trial above was added beside it. Four spoiled records each made that object.

## Not tried

More than 64 hosts; salvage of a stream from a frozen node; a save that the old build itself wrote, beyond the committed samples; Fortran under faults, but for the example's own; the example by hand to its end, since `mpirun` refuses root, so only its test ran.
