# 3328: another prefix's save hides damage

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With ocean/'s manifest damaged a load is refused, but after one more save of air/ it succeeds without the ocean, with only a line on stderr, and lookup says NotFound. cf8c3f30 has it too (a gap in the fix of 3022).

**Cause.** `Family::succession` in `crates/client/src/saves/lineage.rs` lists each unreadable save as superseded under its own prefix, and `select` excuses it whatever that prefix is.

**Fix.** Only a later save of the empty prefix excuses one that can't be read. Otherwise the load is refused until that one is mended or removed.

**Test.** `test_a_save_of_another_prefix_does_not_excuse_damage` in `tests/saves/test_prefixes.py`.
