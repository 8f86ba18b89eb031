# Bug 6283: an unchanged object can be refused as a repeat

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** Appending the same xarray Dataset twice under one step, or giving it twice as a state, raised `Refused`. Nothing was lost.

**Cause.** The fixes of [bug 6104](6104-another-item-with-the-same-step.md) and bug 6065 compare pickles once a call has returned, and a Dataset's first pickle differs from its later ones.

**Fix.** When a call may be a repeat and its bytes differ, the Python binding unpickles both, as a reader would, and compares what comes out (`_core/_likeness.py`). If they are the same, it passes on the earlier bytes. The comparison leaves out records' padding. It takes in each object's own attributes as well as its pickle, since a class may not pickle again what it was unpickled from. Whatever can't be compared is refused as before.

**What failed.** Taking the same Python object for a repeat would drop one that was changed in place, so it was not built. A plain second pickle of the two copies differed for a masked array, by whether two arrays shared one dtype object. Pickling all attributes failed on the internals of a pandas index, so an attribute that has no pickle counts only by its type.

**Cost.** A writer keeps the bytes of its last object that had a step in its own process, until the next such append or its end. That is no copy for `append`, and one copy of rank 0's values for `write`. Only a repeat with other bytes pays for the comparison, which runs its classes' unpickling in the writer.

**What is left.** An object that really has gained something, such as a cached property in its pickle, is another object and is refused. So may one be that has a lambda or a local class inside it.

**Tests.** `test_an_unchanged_object_that_pickles_otherwise_is_a_repeat` and the four after it, in `tests/streams/test_nothing_is_dropped.py`.
