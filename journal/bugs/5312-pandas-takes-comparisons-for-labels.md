# 5312: pandas takes comparisons with a handle for labels

**Found by** a model that ran 22 uses of a mask on both sides of the fix of [bug 421](421-list-of-scalar-handles.md). That fix caused it, and no release had it.

**How it showed.** `table.loc[table.field.map(lambda each: each == handle)]` gave the rows 0, 0 and 1, in place of row 2, with no error.

**Cause.** An array's handle that is compared with itself gives an object that is no `bool`. So the column held objects, and pandas looked each up as a label. That object equalled 1, and hashed as 1.

**Fix.** It has no hash, so such a lookup raises the `TypeError` that says what to write. Each of the 22 uses now gives what it gave before, or raises.

**Beside it.** `[each for each in handles if each != done]` raised `HandleDropped` if `done` was a dropped handle to a number, since the comparison fetched it. A dropped handle has no element, so it is now simply equal to itself.
Whoever goes on to use it as an element gets that error there.

**Test.** In `tests/values/test_numpy.py`, `test_a_column_of_comparisons_with_a_handle_selects_no_wrong_rows` and `test_a_dropped_handle_can_be_filtered_out_of_a_list`.
