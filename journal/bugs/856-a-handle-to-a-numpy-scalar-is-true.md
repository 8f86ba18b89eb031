# Bug 856: `flags[i] = handle` stores true for a NumPy scalar that is false

**How it showed.** With a handle to `mask.any()`, or to an array of shape `(1,)`, `flags[i] = handle` stored true where the fetched value gave false.

**Found by.** A tester of the fix of [bug 421](421-list-of-scalar-handles.md), of which it was the rest.

**Cause.** NumPy calls `bool` on the handle, which answers for its value only if that is an array of no dimensions.

**Tried, and undone.** `bool` answered for any array of one element, and for a NumPy scalar, which was marked in its handle. That mended these cases. But a tester found that a program's own `if handle:` or `if message.body:` then silently took the other branch for `put(x.sum())` with a sum of zero. That is a wrong answer too, and likelier than this one. The fix had also changed [a test that was not wrong](../runs/test-changes.md#an-array-of-one-element-that-had-to-be-true).

A second attempt had `bool` and `str` go by the value only while the running instruction assigns to an item or a slice. That mended `flags[i] = handle`, and caused [bug 1530](1530-a-filter-throws-handles-away.md), which is worse. It was undone too.

**Cost.** None, since nothing of the attempts is left.

**Given up: a wrong answer.** Unless its value is an array of no dimensions, a handle is stored as true in one element of a Boolean array, and as it prints in one of a text array. Assign `handle.fetch()`.
NumPy makes the same call of the handle as `if handle:` or `print(handle)` does, and no other. For a handle to `np.False_` or `False`, the one needs false or an error, and the other true, as the reference says. No answer serves both.

**Test.** In `tests/values/test_numpy.py`, the false cases of `test_a_handle_to_a_numpy_scalar_or_one_element_sets_a_flag_as_that_does`, and `test_no_other_handle_is_misread_as_one_element`, are expected to fail.

**Attacked.** This was before the fix was undone. A tester reran the case, and saw four cases of its test fail without the fix. Five kinds of handle to one element went 27 ways through Moorings, asyncio, a process pool and Dask, and nothing asked for their truth. No saved promise or line of the API speaks of it, but a program's own `if handle:` or `if message.body:` now silently takes the other branch for a NumPy zero. The old test was not wrong for the rule of its day, and the new ones are as strict for the new rule.

**The second attempt, attacked.** A tester saw the new tests fail without the fix, and pass in three runs with it. In 1,596 assignments, of 38 values to seven kinds of array in six ways, a handle never stored another element than its value did, where neither raised. But the fix caused bug 1530: a list runs an iterator in that same instruction, so `handles[:] = filter(None, handles)` silently drops each handle whose value is false, and raises for one to an array.

**Since.** [Handles and elements](../decisions/handles-and-elements.md) says what became of this, and of its tests.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. `bool` now raises, but an array of text still stores a handle's printed form, as it does any object's. A passing test still records today's behaviour, and must go with a fix.

`test_an_array_of_text_does_not_take_a_handles_printed_form_for_its_value`, in `tests/values/test_values.py`, is expected to fail.

**Given up.** NumPy calls `str(handle)`, just as `print(handle)` does, which must describe the handle with no fetch. The one attempt to tell those callers apart caused bug 1530. No further attempt was made. NumPy stores any other object's printed form too.

## Fixed

The argument assumed that `print(handle)` must describe the handle. It already did not for an array of no dimensions, and `repr` does that job. So `str` of a handle to a number, a NumPy scalar or a text now fetches it and gives its element,
whoever asks. A text is known by a new mark in its description. It could not share the scalars' mark, which also makes `bool` raise. A text in a save from before has no mark, and prints as a handle.

The cost is that `print(handle)` of those values can wait, and raises once the handle is dropped. The tests that recorded the printed form now demand the element, in `tests/values/test_numpy.py`.

The mark was `t` at first, which [older readers could not open](5313-a-saved-text-fails-in-older-readers.md).
