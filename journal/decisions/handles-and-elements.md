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

## The corners

These are too fine for the manual.

| expression | what it does |
| --- | --- |
| `np.asarray(handle)` | The fetched array, as NumPy's whatever library it came from, with no copy. So `np.save`, `np.savez` and NumPy's other functions take a handle, or a list of them, for its data. A handle to anything but an array raises `Refused`. So does one to an array with masked elements, since NumPy would not see the mask: give it the fetched array. NumPy raises for a list of handles to single numbers or times, in `np.array_equal` too: fetch those first. With `dtype=object` nothing is fetched, and the handles themselves are the elements. Saving such an array, or a `dict` of handles, would save no data, so it raises `Refused`: use `np.savez(path, **handles)`. |
| `np.vectorize(f)(handle)` | Calls `f` on the elements of the fetched array. A list of handles to arrays stands for their data too. Other handles, and those in an array with `dtype=object`, reach `f` as they are: make such an array to map over handles. |
| `bool(handle)`, `str(handle)`, `complex(handle)` | For an array of no dimensions, these fetch it and give its element, because that is how NumPy reads one. So write `handle is not None` and `repr(handle)` where you mean the handle. For a number, a NumPy scalar or an array of one element, `bool` raises `TypeError`. Any other handle is true. `str` also fetches and gives a number, a NumPy scalar or a text. The rest print as handles, and NumPy stores that in an array of text, as it does for any object. |
| `handle == other`, `handle != other` | Handles are equal if they are to the same stored value, not if their contents are. With a Python number these raise `TypeError`: compare what you have fetched. So they do, for an array, with text or a time that it could hold, or a list of such elements. `None` and other sentinels, such as `"STOP"`, are simply unequal. |
| `handle != handle`, `handle == handle` | With one object on both sides, this is also how programs look for NaN. So a single element that could be one is fetched, and `TypeError` is raised if it is. A dropped handle is simply equal to itself. For any other array the answer is true or false as usual, but it is no `bool`, and raises `TypeError` if it is used as an array, in a mask or as a key. Write `bool(each == handle)` there. |
