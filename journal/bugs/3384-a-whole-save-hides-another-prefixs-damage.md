# 3384: a whole save hides another prefix's damage

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With ocean/'s manifest damaged, one save with no prefix by a cluster that never loaded the ocean, as any run --checkpoint makes, lets loads succeed without it, with only a line on stderr. cf8c3f30 has it too (a gap in the fix of 3328).

**Cause.** `Family::succession` lets a save with no prefix excuse every unreadable one, whoever made it.

**Open.** No fix was built. The rule of bug 3377 would serve, excusing only a save that the cluster made or loaded. But then a run that starts afresh beside a damaged save would have every save confirmed and every load refused. Telling the two apart needs a save's prefix somewhere outside its manifest.

**Test.** `test_a_whole_save_does_not_excuse_damage_to_another_runs_prefix` in `tests/api/test_whole_saves_beside_damage.py`.
