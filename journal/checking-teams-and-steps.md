# Checking a team's writer, plans of blocks and joins

Someone who did not write them listed [the promises](../docs/reference/promises.md#streams) and the guides' rules, and tried to break each on real nodes.

## What broke

| bug | | |
| --- | --- | --- |
| [5511](bugs/5511-a-signal-ends-a-teams-writer.md) | A signal while rank 0's values were pickled ended the writer | fixed |
| [5512](bugs/5512-a-timeout-ends-a-teams-writer.md) | So did the repeat of a `write` that had timed out on another worker's handle | fixed |
| [5513](bugs/5513-other-values-pass-as-a-repeat.md) | A `write` with other values passed as a repeat, and could mix two steps | fixed |
| [5514](bugs/5514-a-tile-keeps-an-old-offset.md) | A tile was placed at an offset that had since changed | fixed |
| [5515](bugs/5515-skipped-steps-hear-of-no-death.md) | A rank that was skipping old steps did not hear of a death | fixed |

A save could hold a tiling of version 2, and no stored sample had one. `tests/saves/version-3-step` has it in a name, in a pickle and in a value. The release before loads that save, and refuses the lookup with "upgrade it".

## Fault tests that were changed

- `tests/programs/stepping.py`, by the author: its alarm fires in `moorings._plans` too. It is as strict. The plans' runs moved there, and without the change none would have been interrupted.
- `tests/programs/writing.py`, by this tester: the test was wrong, and failed in 2 of 8 runs. An alarm that was left over from a finished call fired in `Tile.__init__`, which is in the writer's module, and where the program catches nothing.
  It now fires anywhere within `write` and `flush`, which is every place where it was caught before. No limit, timing, load or seed has changed.
