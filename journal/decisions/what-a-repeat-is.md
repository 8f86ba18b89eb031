---
topic: Streams and teams
summary: "How a stream tells a repeated call from another item or state, without a checksum of every tile."
---

# What a repeat is

## The problem

A stream took any call with the last step, and any second `done`, for a repeat. So it dropped other data in silence (bugs 6104 and 6065). Where it did compare, it refused true repeats, since one object need not pickle alike twice (bug 6070).

## The rule

After a call that raised, the program can't know what happened, so the same step carries it on. After a call that returned, the program knows, so the same step is refused unless its bytes are equal, or in Python [unpickle to the same object](../bugs/6283-an-unchanged-object-is-refused-as-a-repeat.md). A wrong refusal there costs nothing that was confirmed.

"Returned" has to mean that the program got the result. A signal that comes during a wait is usually raised after the append has succeeded. So the Python binding tells the writer when it throws a result away.

## Comparing a team's tiles

These were weighed by reading, and only the last was built.

| option | why or why not |
| --- | --- |
| Refuse every second write of a step. | It is the simplest, but a signal can land just after `write` returns, and the repeat was promised to be safe. |
| Take a checksum of each step. | Every step would pay a second pass over its tiles, while the model waits, for a call that hardly ever comes. |
| Keep the handle of the last step, and compare on demand. | It costs a step nothing. The value is as a rule on its way or the stream's newest. Since it [may be neither](../bugs/6285-an-open-writer-holds-its-last-step.md), a checksum takes its place after 5 s. |

The suggested rule compared nothing after a call that raised. A team's write still compares its layout and tiles then. Those are stable, and a put of the old tiles may already have started, which must not go out under a new layout.

## What is left

A program that gets `Unconfirmed`, flushes, and then appends another object under the same step still has it taken for a repeat. A `flush` can't count as that call's return, since an interrupted append may never have begun.
