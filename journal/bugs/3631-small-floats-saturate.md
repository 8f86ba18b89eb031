# Bug 3631: a fill value beyond a float of 4 or 6 bits became its largest number

**Found by.** A model that tested Moorings suspected it, and the one that fixed it showed it.

**How it showed.** A gap of a `float6_e3m2fn` array with the fill value 36.4 read as 28.

**Cause.** Those floats have no infinity, so they saturate. Anything within half of the result passed for rounding.

**Fix.** A number is refused from half a step beyond the largest, where a float with an infinity would overflow.

**Test.** `test_a_fill_value_beyond_a_small_float_is_refused`, in `tests/values/tensors.py`.
