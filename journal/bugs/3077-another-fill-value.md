# Bug 3077: a gap reads as another value than its fill value

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** -999 read as 25 in a field of one byte, 90 minutes as an hour, and the year 9999 as another. A root with no tile had its own fill value passed over.

**Cause.** Only plain integers and text were compared after the conversion. A root's fill value was used only if no other rank gave one.

**Fix.** `_fill_values.py` converts field by field, and checks each. A root with no tile compares its own once it knows the dtype. An integer that a float would round is now refused too, which some programs must mend by giving a float. A rank that is not the root and has no tile still has no say, since it never learns the dtype and gets no array.

**Test.** `test_a_fill_value_that_does_not_fit_is_refused` and `test_a_root_with_no_tile_must_agree_on_the_fill_value`, in `tests/arrays/test_global_arrays.py`.
