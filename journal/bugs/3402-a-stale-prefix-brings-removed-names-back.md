# 3402: a stale prefix brings removed names back

**Found by** a model that tested the third fixes of saves and stops.

**How it showed.** A stale job's save of a prefix is accepted if its successor has removed every name under it and saved, and every load then has those names again. cf8c3f30 has it too; by the code, the fix of 3381 (ff3a5b5e) brought it back.

**Cause.** `overlaps` in `Family::succession` takes a wider save for a rival only if it has a name under the prefix.

**Fix.** A save lists the names that its ancestors had, so the successor is known to have had `todo/day-11`, and the stale save is set aside. See [A save carries its history](../decisions/histories-of-saves.md).

**Test.** `test_a_stale_save_does_not_refill_an_emptied_prefix` in `tests/saves/test_prefixes.py`.
