# 3384: a whole save hides another prefix's damage

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With ocean/'s manifest damaged, one save with no prefix by a cluster that never loaded the ocean, as any run --checkpoint makes, lets loads succeed without it, with only a line on stderr. cf8c3f30 has it too (a gap in the fix of 3328).

**Cause.** `Family::succession` lets a save with no prefix excuse every unreadable one, whoever made it.

**Fix.** A save has an outline beside its manifest, so a load knows that it needs the damaged one, and is refused. No save excuses another by its prefix alone any more. See [A save carries its history](../decisions/histories-of-saves.md).

**Test.** `test_a_whole_save_does_not_excuse_damage_to_another_runs_prefix` in `tests/saves/test_prefixes.py`.
