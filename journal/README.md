# The journal

The journal says why Moorings is as it is, and what was tried and failed. Each page's figures are from when it was
written, mostly on a busy machine. [Performance](../docs/reference/performance.md) has the present ones.

| folder | what it holds |
| --- | --- |
| [Decisions](decisions/README.md) | One page for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. |
| [Superseded designs](superseded/README.md) | Decisions that a later one replaced. The replicated log replaced the registry, its membership and its restores. |
| [Runs and reviews](runs/README.md) | Series of figures, checks of the promises under faults, and second readings of changes. |
| [Bugs](bugs/README.md) | One page for each numbered bug: how it showed, its cause, the fix and its test. |

Begin with [where the time goes](runs/where-the-time-goes.md), [listing or weights](decisions/listing-or-weights.md) and
[keepers that stay in sync](decisions/in-sync-keepers.md).

A new page begins with its topic and a summary, as its neighbours do. `make journal` then writes the indexes.
