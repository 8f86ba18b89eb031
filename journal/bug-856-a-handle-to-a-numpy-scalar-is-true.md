# Bug 856: `flags[i] = handle` stored true for a NumPy scalar that is false

**How it showed.** With a handle to `mask.any()`, or to an array of shape `(1,)`, `flags[i] = handle` stored true where the fetched value gave false.

**Found by.** A tester of the fix of [bug 421](bug-421-list-of-scalar-handles.md), of which it was the rest.

**Cause.** NumPy calls `bool` on the handle, which answers for its value only if that is an array of no dimensions.

**Tried, and undone.** `bool` answered for any array of one element, and for a NumPy scalar, which was marked in its handle. That mended these cases. But a tester found that a program's own `if handle:` or `if message.body:` then silently took the other branch for `put(x.sum())` with a sum of zero. That is a wrong answer too, and likelier than this one. The fix had also changed [a test that was not wrong](test-changes.md#an-array-of-one-element-that-had-to-be-true).

**Fix.** NumPy makes the same call of the handle as `if handle:` does, but from another instruction. So when the running instruction assigns to an item or a slice, `bool` and `str` go by the value.
`bool` gives its truth, and `str` its text. An array of any other size than one, or a value that is no text where one is wanted, raises `Refused`. Nothing is remembered, and `if handle:` is as it was.

**Cost.** Such an assignment fetches, and so can wait or raise. That goes for any container in native code that asks for the truth or the text of what is assigned. A list, a dict and an array of objects do not.
Every other `bool` or `str` of a handle looks at the running instruction.

**Given up: a wrong answer.** Through a call, such as `flags.fill(handle)` or `operator.setitem`, a handle still counts as true unless its value is an array of no dimensions, and is stored in a text array as it prints. Pass `handle.fetch()`.
Take `f(handle)`, with a handle to `np.False_`, where `f` is `flags.fill` or `bool`. The frame, its instruction and the call of the handle are the same. The one needs false or an error, and the other true, as the reference says.

**Test.** In `tests/test_numpy.py`, the false cases of `test_a_handle_to_a_numpy_scalar_or_one_element_sets_a_flag_as_that_does`, and the three tests after it, fail without the fix. `test_a_handle_to_a_numpy_scalar_fills_flags_as_that_does` is expected to fail.

**Attacked.** This was of the first fix, before it was undone. A tester reran the case, and saw four cases of its test fail without the fix. Five kinds of handle to one element went 27 ways through Moorings, asyncio, a process pool and Dask, and nothing asked for their truth. No saved promise or line of the API speaks of it, but a program's own `if handle:` or `if message.body:` now silently takes the other branch for a NumPy zero. The old test was not wrong for the rule of its day, and the new ones are as strict for the new rule.
