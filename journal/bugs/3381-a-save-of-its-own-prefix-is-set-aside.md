# 3381: a save of its own prefix is set aside

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With no fault, an analysis that loads a running model's directory and saves only its own prefix diag/ is refused and set aside if the model has saved since, though the two saves have no name in common; cf8c3f30 saved. A fix caused it (0159c783).

**Cause.** `overlaps` in `Family::succession` is true of every later save of the run that has no prefix.

**Fix.** A later save of a wider prefix is a rival only if it has some name under this save's prefix. So a stale save of a prefix is accepted if its successor has removed every name under it.

**Test.** `test_a_save_with_no_name_in_common_is_no_rival` in `tests/saves/test_prefixes.py`.
