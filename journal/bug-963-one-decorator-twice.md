# Bug 963: a `find_class` with the same decorator as its base's spends inner tickets early

**How it showed.** An unpickler and its base class had one decorator on `find_class`. A load with an inner pickle was interrupted, and the retry raised `HandleExpired`, in 3 of 3 runs. Four other forms fail too: one decorator applied twice, `def find_class(*a)` with a helper, a helper that asks another unpickler, and a wrapper that is set on the instance.

**Found by.** A tester of the fix for [bug 317](bug-317-interrupted-after-an-inner-pickle.md). It is part of what is left of that bug.

**Cause.** `entry_to_find_class` in `crates/python/src/caller.rs` returns the nearest frame with the entry's code. That is the base's wrapper, so the subclass's wrapper is taken for the load's caller, and it ends at once.

**Still open.** There was no time to try a fix. It could take the outermost matching frame of the eight, where a mistake frees late. That may not cover the other forms, which have no test.

**Test.** `test_an_unpickler_that_is_decorated_like_its_base_has_not_spent_inner_tickets` in `tests/test_interruptions.py` is expected to fail.
