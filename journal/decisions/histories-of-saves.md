---
topic: Languages and tools
summary: "Version vectors in place of guesses at which save follows which."
---

# A save carries its history

[Version 2](../superseded/lineage-of-saves.md) named only the ancestors that were still in the directory, and guessed the rest from a run's id, names and paths. Three waves of fixes each changed a guess, and each broke another case.
Bugs 3327, 3384, 3401, 3402, 3404 and 3405 were left. In each, the fact that would have decided was on no disk.

**The rule.** A save states all that it descends from, all that it has passed over, and the names that its ancestors had. A cluster inherits those by loading, and hands them on by saving.
A load takes what no later save covers. A save that clashes with one that its cluster has not seen is set aside. It removes only what it descends from. [The format](../../docs/internals/save-format.md#lineage) has the details.

## Options

Only the last was built. The others were read against the tests.

| option | verdict |
| --- | --- |
| The newest manifest indexes the whole directory, and a save is a compare-and-swap for each prefix | It knows nothing across directories, which 3327 and 3401 need. A save that is copied in would bring another directory's index. Two jobs with no prefix and different names must both load, so a prefix has no one owner. |
| A run's id and a count of generations | A count can't tell a branch from an ancestor, so it gives no right to remove. Two prefixes of a run count apart. |
| A list of every ancestor's id | Exact, but it grows with each save. |
| A version vector: a time for each cluster and prefix | Chosen. It is as exact, and grows only with each job. |

Ancestry alone can't tell 3402 from 3381: in both, a save of a prefix meets a later whole save with no name under it. They differ in whether that one's run ever had such a name. Hence the list of past names.

Nor can it tell a stale job from an experiment that is run again from one spin-up. Both meet a branch in a directory that they never loaded. The second is plain use, and must be accepted.
So a branch is a rival there only if it was made after this cluster began, or if their common ancestor was made in that directory. That is the one use of clocks.

At first each save had a time of its own. A job that saved to scratch and then to an archive left there a save from which its successor did not descend, so the archive grew by one with each job.
Now a save of the same editions keeps the time of the one before.

A damaged manifest used to take with it all that was known of its save. Now an outline repeats the lineage and the names, and the same rules apply as to any save.

## The check

`tests/saves/test_random_histories.py` has three real clusters load, rename and save prefixes in two directories, with copies, restarts, removals and damage. A model of sets judges each step.
Of 250 seeds of 60 steps, 14 failed. One was a real fault: a job that had passed over a run in the archive could then take that run back in the other directory. Rivals are now judged by ancestors alone.
The other 13 failed the model's demand that a job's own earlier saves always go. In the one that was read, another run had hidden that save meanwhile, and it stayed. That loses nothing, so the model now asks it only of a save that a load still took.

A tester then found nine bugs within half an hour, 3681 to 3689. Five were in what a cluster has seen, which is the one part that the histories don't decide. One, 3684, removed a save that nobody had loaded.

## Costs

- Version 3, which earlier builds refuse. Each save has one more file, and one more sync.
- A manifest grows by about 45 bytes for each job and prefix of its run, up to 10,000 jobs.
- The log's marks are text with a number, and not 8 bytes each. A save adds two or three, and one for each new name up to a few hundred. None is removed. Each save takes one more entry of the log.
- Past 256 names, only their beginnings are kept. Two relatives can then clash though they never had a name in common.
- A job that changes nothing reads its checkpoint again as it ends (bug 3403).
- A run that starts afresh beside a damaged save, with other names, loads only by path until that one is removed.
