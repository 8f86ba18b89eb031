# Bug 3042: a drain of another host fails a load

**Found by.** A model that tested the operator's tools.

**How it shows.** A host that has none of the user's workers is drained while another's worker loads. The load raises `NotSaved`. If that host is stopped instead, the load succeeds.

**Cause.** A draining host is spared only when the scribes are hired. Any scribe's error ends the whole load (`crates/client/src/saves/crew.rs`).

**Fix.** A scribe that fails with `NotSaved` is dismissed, and its share is dealt again.

**Test.** `test_a_load_survives_the_drain_of_another_host`, in `tests/saves/test_saves.py`.
