# 3567: an upgraded run keeps a third save

**Found by** a model that tested the operator's tools.

**How it showed.** A `--checkpoint` run whose names change is upgraded. Its older save of version 1 is never removed, so it needs room for three, and every load warns of names that are not loaded. Remove that save.

**Cause.** In `Found::follow`, a save of version 1 descends only from one that has no name that it lacks. That protects the two prefixes of bug 3290, but the changelog gives no step for it.

**Given up.** The directory can't be told from [that of two prefixes](3290-two-prefixes-in-version-1.md), whose older save is the only copy of its names. Keeping a save is the safe mistake. The changelog now gives the step.

A build in which a save of version 1 descends from every earlier one passed this test. But it left the older of two prefixes out in silence, as an ancestor that the next save may remove.

**Test.** `test_an_upgraded_run_keeps_only_two_saves` in `tests/saves/test_saves.py`.

**How it ended.** The upgraded run's next save [renames the older one to `aside-N`](../decisions/saves-in-doubt.md). It is still the user's to remove, but no load needs it.
