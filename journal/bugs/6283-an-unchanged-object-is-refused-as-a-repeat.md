# Bug 6283: an unchanged object can be refused as a repeat

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** Appending the same xarray Dataset twice under one step, or giving it twice as a state, raised `Refused`. Nothing was lost.

**Cause.** The fixes of [bug 6104](6104-another-item-with-the-same-step.md) and bug 6065 compare pickles once a call has returned, and a Dataset's first pickle differs from its later ones.

**Fix.** None yet, so it is open. Taking the same Python object for a repeat would drop one that was changed in place, which is the old and worse bug. Comparing two objects that have each been unpickled and pickled again may work, but has not been tried.

**Test.** `test_an_unchanged_object_that_pickles_otherwise_is_a_repeat`, in `tests/streams/test_nothing_is_dropped.py`.
