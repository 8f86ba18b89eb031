---
topic: Streams and teams
summary: "A stream is one name with an image and many objects, and a load restores it in the entry that commits the other names."
---

# Streams in saves

## The problem

A save refused any stream, so a job under `--checkpoint` that left one exited with 125 and lost its items and states. A model could not be stopped while its output was behind.

## Decisions

A name now has a `Meaning`: a list of objects, and for a stream an image that says which item or state each one is. A published object is the case with one object and no image.
So `save`, `salvage` and the fingerprint that says whether a job has changed anything each have one path for both, and the special exit code of a job that left a stream is gone.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How does a save hold a busy stream's items? | As it holds editions: it lists them at one index, and lists again if one was freed first. Discards linger meanwhile. | The design's one entry that pins them. That is a new kind of party, with its own rules for deaths and doubt. Lingering was there already. |
| How does a load give them back? | Each object has an ordinary transaction, in the load's set. The image comes with an unpublish of the name, in the same set. One entry commits all. | Appending the items again. A reader would see half a stream, and numbers and attempts could not be kept. |
| A loan at the moment of the save | It counts as an attempt, as if its reader had died. | Not counting it. An item that kills its reader, and with it the job, would then have attempt 1 for ever. |
| A name that is a stream on one side and an object on the other | The load is refused. | Replacing it. Every other call of the wrong kind is refused, and this one would end items. |
| A salvage of a stream with one lost value | The stream is left out, and said to be. | Leaving out the item. Its cursors' states would then count wrongly in silence. |
| A stream that only plots have open | It is in no save. | It has nothing to save. |
| A very long stream | `keep` is at most 100,000. A job loaded 120,000 items in 13 s on four busy cores, and saved them in 9. | No limit. At about 22 bytes each, 750,000 would not fit in a packet of the log, so that checkpoint could never be loaded. |
| Short objects, which were in the log itself | They come back as values. | A second path in the load, to save one put for each. |

## Checks

The model checker has a new step, which saves the stream and loads it in place. Its judge only closes every party and renames the tickets, and must agree with all that follows.
It also demands that a load would accept each image that a save makes. The recorder of real nodes ends with a save and a load. Neither found a fault.

**A wrong guess.** The first sample was written with that day's bytes of a team's step, which were about to change. It was written again before it was committed.
Loading it also showed that moving Python's modules had broken every stored masked array, whose description names `moorings._values.Masking` inside hex, where no search had found it.
