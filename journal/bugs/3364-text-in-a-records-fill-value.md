# 3364: a record's fill value is refused for text that fits

**Found by** a model that tested the fixes of values.

**How it showed.** With no fault, fill_value=(np.nan, 'n/a') for records with an S3 field is refused as not fitting, though NumPy holds it exactly; cf8c3f30 filled the gap with it.

**Cause.** `_fill` in _fill_values.py compares the field's `bytes` with the given `str`, which are never equal.

**Fix.** The given text is compared as text of the field's kind.

**Test.** `test_a_records_fill_value_may_give_text_for_a_field_of_bytes` in `tests/arrays/test_global_arrays.py`.
