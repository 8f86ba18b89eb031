---
topic: Knowing that it works
summary: "Each call has its own entry, the Fortran and C references are checked against the bindings, and the page of fine print is gone."
---

# The users' manual

## The problem

The manual had been kept short by squeezing its sentences. The table cell for `send` had nine of them, and 9,000 words
of corner cases lay on one page under `docs/internals`, where no user would look. The Fortran reference named most calls
without their arguments. Words such as keeper, log and carried were used long before any user's page explained them.

## What was chosen

| question | chosen | not chosen |
| --- | --- | --- |
| The Python reference | An entry for each call, with what it returns, raises and promises. Its test now also covers streams, teams, plans and global arrays. | Generating it from the docstrings. Those are too short to say when a call waits, and `signatures.md` has them already. |
| Fortran and C | A page each, with the declarations themselves. Two tests compare them with `bindings/fortran` and `moorings.h`. | One page with both under each call. It would share some prose, but every reader would skip half of it. |
| The fine print | What a user can act on went to the page of its subject. The rest is under "The corners" at the end of its design's page here. | A shorter page of fine print, which would fill again. |
| Known issues | Columns for what you do, what happens and the way round. | A column for the test, which each bug's page names. |
| Private words | One page explains those that programs and error messages use. Nest, aimed, spare, deputy and detour are gone from these pages. | Sending users to the glossary, most of which is about the code. |

These pages went from 38,900 words to 36,900, though the two references of declarations added 3,100.

## What trying the claims found

About a hundred claims were tried on small clusters, and a recovery by hand was followed step by step.

- `moorings salvage` takes no `--json`, though the manual said that it did.
- The manual told every user to give `--rack`, but `moorings run` and `moorings up` have no such flag.
- A worker has 7 open files, and not the 11 that it had with direct delivery.
- The seven metrics of streams were not listed.
- The steps of a recovery said to stop once there is a leader, which skipped `recover --accept`.
- A lone host does make an open ticket if it runs with `--copies 1`.
- The message of `Unconfirmed` first says "try again", which is its cause's own text, and then "don't repeat it".

The figures for memory, spilling and saves were compared with the code's constants. Claims about Slurm, failing disks,
cuts, slow hosts and Dask's failures were only compared with the other documents.
