---
topic: The replicated log
summary: "Which table a salvage believes, when its names are in doubt, and how its save stands to earlier ones."
---

# What a salvage takes

## The problem

A salvage could [take a live run back](../bugs/6085-a-frozen-nodes-salvage-takes-names-back.md), [revive removed names](../bugs/6082-a-salvage-brings-back-names.md) or [hide a doubt](../bugs/6165-a-salvage-in-doubt-loads-in-silence.md). In each case it wrote an ordinary save, which said more than the salvage knew.

## Which table

A later generation outranks all that it comes from, and within one the higher index wins. The operator chose that history, and programs have gone on in it. The lost generation's names that differ go to an `aside-N`, since nothing says which of the two the user wants.

To merge them, by taking a lost change wherever the live cluster had not touched the name, was rejected. It would mix two runs in a save that loads with no question.

If recoveries were forced on both sides of a cut, neither outranks the other. The asker's own node is heard first, so it is the one that this node follows.

## When the names are in doubt

| rule | outcome |
| --- | --- |
| Only if a recovery has said so. | Too narrow. The same names were then [trusted before the recovery](../bugs/6321-a-salvage-before-the-recovery-hides-the-doubt.md) and doubted after it. |
| Whenever most voters and any one host are silent, as a recovery judges. | Not built. That is nearly every salvage, so users would learn to rename without looking, and scripts that salvage and load would all break. |
| **Also if a confirmed `publish` could be missing.** | Chosen. That needs half of the voters, and all the keepers of its object, to be silent. |

The chosen rule lets a last `unpublish` or `done` go missing with only a warning. That leaves an earlier state of the log, and loses no confirmed object.

## Its lineage

A salvage may lack names, so it must not descend from its cluster's saves, or a later save would remove them. But it is a later state of them, so a load must not mix them in. `passed_over` says just that, and the marks in the table have all that it needs. So the stored format is unchanged.

To pass over only for a job's salvage, as first suggested, would have left the same fault for a salvage that is moved in by hand.
