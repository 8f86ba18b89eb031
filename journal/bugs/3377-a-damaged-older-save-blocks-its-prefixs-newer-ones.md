# 3377: a damaged older save blocks its prefix's newer ones

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** Once an old save's manifest is damaged, a program that always saves one prefix has its later saves confirmed, but every load of the directory is refused; cf8c3f30 loaded the newest. A fix caused it (9ad6e1ac).

**Cause.** `Family::select` excuses an unreadable save only after a save with no prefix, even if this very cluster made it.

**Fix.** A cluster remembers the path and prefix of each save that it loads, and of each that it makes with a prefix. If it saves that prefix again and can't read the manifest, it supersedes all of that save, and later saves repeat that. The mark does not notice another save that has taken the same path. A cluster that starts afresh has no such mark, so its saves still load only by their paths until the damaged one is removed.

**Test.** `test_a_prefix_that_was_saved_again_is_loaded_despite_its_damaged_parent` in `tests/saves/test_prefixes.py`.
