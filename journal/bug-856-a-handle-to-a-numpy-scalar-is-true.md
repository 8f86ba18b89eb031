# Bug 856: `flags[i] = handle` stored true for a NumPy scalar that was false

**How it showed.** With a handle to `mask.any()`, or to an array of shape `(1,)`, `flags[i] = handle` stored true where the fetched value gave false.

**Found by.** A tester of the fix of [bug 421](bug-421-list-of-scalar-handles.md), of which it was the rest.

**Cause.** NumPy calls `bool` on the handle, which answered for its value only if that was an array of no dimensions.

**Fix.** It answers for any array of one element, and for a NumPy scalar, which is now marked in its handle.

**Cost.** For those, `if handle:` fetches, can wait or raise, and tells of the element. So a handle to a sum that is zero is false. They still print as handles. A scalar that an earlier release stored has no mark.

**Given up: a wrong answer.** Any other handle is stored as true in one element of a Boolean array. In one of a text array, all but a handle to an array of no dimensions are stored as they print. Assign `handle.fetch()`.
NumPy makes the same call of the handle as `if handle:` or `print(handle)` does, and no other. For a handle to `False`, the one needs false or an error, and the other true, as the reference says. No answer serves both. The line is drawn where a program is likeliest to mean the element.

**Test.** `test_a_handle_to_a_numpy_scalar_or_one_element_sets_a_flag_as_that_does` in `tests/test_numpy.py`. `test_no_other_handle_is_misread_as_one_element` is expected to fail. [One test was changed](test-changes.md#an-array-of-one-element-that-had-to-be-true).

**Attacked.** A tester reran the case, and saw four cases of its test fail without the fix. Five kinds of handle to one element went 27 ways through Moorings, asyncio, a process pool and Dask, and nothing asked for their truth. No saved promise or line of the API speaks of it, but a program's own `if handle:` or `if message.body:` now silently takes the other branch for a NumPy zero. The old test was not wrong for the rule of its day, and the new ones are as strict for the new rule.
