---
topic: The client's rules
summary: "When `==` and `bool` of a handle raise."
---

# A handle never silently passes for its elements

**The problem.** NumPy takes a handle for its array, so programs come to treat it as one. But `handle == -999` was plain `False`, and
`np.nanmean(np.where(handle == -999, np.nan, handle))` of `[10., -999., 20.]` gave -323 and not 15. A handle to `False` was true ([bug 856](../bugs/856-a-handle-to-a-numpy-scalar-is-true.md)).

| option | result |
| --- | --- |
| `==` compares the elements | Not built. Handles are keys of dicts, and `queue.get() == "STOP"` would fetch a gigabyte. |
| `bool` gives the element | Tried for bug 856, and undone: `if handle:` silently took the other branch for a sum of zero. |
| `bool` always raises | Tried. It broke `if handle:`, which is right for any other value. |
| Raise wherever the answer could be taken for one about the elements | Chosen. |

So a comparison with a Python number raises for every handle. One with text, a time or a list raises only for an array that could hold that, and sentinels still work.
An array of objects counts as one of text, since that is how pandas keeps text. NumPy's own numbers and arrays are left to NumPy, which fetches, and is right.
Lists and times were not in the first design. They give the same wrong answer, so they fall under the same rule.

A scalar is stored as a pickle, so its description gains a mark of one byte. `bool` then needs no fetch, and works the same on a dropped handle.

**What was easy to miss.** The stand-ins that pools and Dask give during a fault have their own `==`. To load the handle for each comparison would make
`iter(queue.get, "STOP")` raise in an outage, and lose the item. To say `False` would be the wrong answer again. A ticket has its handle's description, so a stand-in reads that.
Also, PyO3 derives `!=` from the truth of `==`, which raises for an array, so the handle answers both itself.

**What is left.** Both are NumPy's own, and `tests/values/test_numpy.py` shows each with an object that is no handle. An array of text stores any object as it prints.
`array_equal` says False of whatever it can't make an array of ([bug 1552](../bugs/1552-array-equal-hides-other-errors.md)). For a list of handles to scalars it now raises,
which came free: NumPy keeps each handle as an element, and compares that with a number.
A list of handles to arrays of no dimensions still raises NumPy's error for numbers and times ([bug 421](../bugs/421-list-of-scalar-handles.md)).
