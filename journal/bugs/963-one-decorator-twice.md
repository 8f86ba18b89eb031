# Bug 963: a `find_class` with the same decorator as its base's spends inner tickets early

**How it showed.** An unpickler and its base class had one decorator on `find_class`. A load with an inner pickle was interrupted, and the retry raised `HandleExpired`, in 3 of 3 runs. Four other forms fail too: one decorator applied twice, `def find_class(*a)` with a helper, a helper that asks another unpickler, and a wrapper that is set on the instance.

**Found by.** A tester of the fix for [bug 317](317-interrupted-after-an-inner-pickle.md). It is part of what is left of that bug.

**Cause.** `entry_to_find_class` in `crates/python/src/caller.rs` returned the nearest frame with the entry's code. That was the base's wrapper, so the subclass's wrapper was taken for the load's caller, and it ends at once.
It also asked only the class for the entry, took `*a` for the unpickler, and stopped at the first `find_class`.

**Fix.** The entry is what the unpickler itself has as `find_class`. Its frame is the one with its code, and also with the callables of its closure and defaults, which tell one decorator's wrappers apart.
The hook tags that frame's caller, and then looks for another `find_class` above it, and so on. A tag on a frame in between ends with that frame.
To take the outermost frame with the code would have freed late for a whole `main` with the same decorator.

**Cost.** Each look-up through a `find_class` in Python reads about twice as many frames.

**Test.** `test_an_unpickler_with_a_wrapped_find_class_has_not_spent_inner_tickets` in `tests/processes/test_interruptions.py` has all five forms, and its seven cases failed before. The test ahead of it guards against the late free.

Some `def find_class` still had to be running, within eight frames of the base's and of its wrappers. [Bug 317](317-interrupted-after-an-inner-pickle.md) has the later mend of that.

**Attacked.** A tester saw all seven cases of the test fail on the old code and pass on the new. The test is as strict as the one that it replaces, whose case is its first. The change was read, and no other wrapper was tried. 'Defined under that name' in docs/limits.md is narrower than 'a method of that name' on paper, though the old code also needed a frame of that name.
