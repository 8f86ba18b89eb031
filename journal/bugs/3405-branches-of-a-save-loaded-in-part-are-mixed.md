# 3405: branches of a save loaded in part are mixed

**Found by** a model that tested the third fixes of saves and stops.

**How it showed.** Once a fresh run has saved ocean/ beside a whole save, a stale job's save of air/ is accepted after its successor's if their names differ, and loads mix the two (air/day-20 beside air/day-40). cf8c3f30 accepts the stale save too (a gap in the fix of 3378).

**Cause.** `Family::succession` does not take its run from a save that was loaded in part, so the two branches pass for unrelated runs.

**Fix.** Runs are gone. Both saves list the one that they loaded among their ancestors, and `air/day-10` among their past names, so they clash. See [A save carries its history](../decisions/histories-of-saves.md).

**Test.** `test_two_branches_of_a_save_loaded_in_part_are_not_mixed` in `tests/saves/test_prefixes.py`.
