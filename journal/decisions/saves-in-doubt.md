---
topic: Languages and tools
summary: "Why a load is refused when two histories leave the same directory, and the port in the lock's file."
---

# Saves in doubt

**The problem.** Three bugs had been given up by one argument. In [3290](../bugs/3290-two-prefixes-in-version-1.md), [3567](../bugs/3567-an-upgraded-run-keeps-a-third-save.md) and
[3684](../bugs/3684-loading-one-dataset-removes-another.md), two histories leave the same directory, and one wants an older save loaded while the other wants it left out. So no load is right for both.
The argument is sound, but it forgets a third answer. A load can be refused.

**The rule.** A save that was too doubtful to remove is too doubtful to leave out. The load publishes nothing, and lists the paths, each of which still loads.
[The format's page](../../docs/internals/save-format.md#saves-in-doubt) has the cases.

| option | two datasets | an archive that missed a save | an upgraded `--checkpoint` run |
| --- | --- | --- | --- |
| Leave the older out, as before | a dataset is missing | right | right, but keeps three saves |
| Load both (built earlier) | right | a removed name comes back | a removed name comes back |
| Refuse the *save* (built earlier) | refused | the job's results are set aside | not tried |
| Refuse every load (built earlier, for version 1) | refused | refused | the next job does not start |
| **Refuse the load, but let `--checkpoint` go on from version 1** | refused | refused, until the old save is removed | right, with two saves and an `aside-N` |

The cost is the second column: a directory that loaded correctly now needs one `rm`, or a load by path. The save that causes this says so at once.

The random histories now check that no load lacks a name that is in doubt, and half of them begin with saves of version 1. The last release fails 6 of 40 that begin empty, and 5 of 6 that begin so.
With the rule, 100 of each kind pass. So about one random history in seven meets the new refusal, though those change names and directories far more freely than real jobs do.

## Where the doubt is kept

The first plan was to work it out from the directory alone, with no change to the format. That fails for a save that is replaced only in part. Whether its maker's later save was *here* or elsewhere
is known only to the cluster that saves next, since that later save has been removed by then. Guessing would have refused the ordinary history of
`test_a_load_takes_only_the_rest_of_a_save_that_is_replaced_in_part`. So a new save lists what it doubts, in a key that the last release ignores, and the version stays 3.

A manifest with no such list is judged from the disk. That is safe where it replaces *all* of an earlier save, since that would have been removed unless it was spared.
It misses a save that the last release spared in part, which is left out as it was. It can also refuse for a save that merely could not be removed, once its maker's next one has gone.

A doubt is handed on. Otherwise it would end with the save that listed it, when a job loaded that one by its path and replaced it.

The first error advised removing the doubtful save. Eight of 120 random histories then failed: a save can be in doubt under one prefix, and still be what a load takes under another. The error now offers removal only where no name is needed.

The first rule doubted too much. [A later trial](../runs/trying-saves-and-salvage.md#can-the-refusal-be-narrower) narrowed it, and says why it can go no further.

## The port in the lock's file

[Bug 3406](../bugs/3406-with-no-locks-a-job-starts-before-a-stalled-save.md) was given up because a suspended save leaves the same directory as a killed one. It does, but its process differs: the kernel accepts
connections for a stopped process. So a save with no real lock listens, and writes down where.

Only a job's start dials it. A job's *last* save still goes ahead after 3 s, since it may have only 30 s in all, and the stalled writer can then only fail.
A host that does not answer counts as dead, or one crashed machine would stop every later job. So a whole machine that is suspended, or a firewall, still gives the old behaviour.
If another program has since taken the port, the job is refused, and is told which folder to remove.

The wait was first 60 s, as with real locks. `test_with_no_locks_a_job_that_starts_spares_a_save_under_way` allows a job only that long in all, and failed, and 40 s left it little slack. Any such number is arbitrary, so the job is now refused as soon as its watch of 20 s has ended.
