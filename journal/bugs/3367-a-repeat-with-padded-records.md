# 3367: a repeat with the same padded tile is refused

**Found by** a model that tested the fixes of teams.

**How it showed.** If the tile is the interior of an array of aligned records (or a lazy or listed one, or lazy longdouble), a put_global that timed out refuses every repeat with the very same arguments as 'unfinished', so that rank's team is stuck.

**Cause.** Each try packs the tile afresh, and NumPy leaves the copy's padding unwritten. `digest_of` in arrays/calls.rs sums that padding too.

**Fix.** Python says which bits of an element are padding, and the sum leaves them out, for runs too. Zeroing them would have cost a copy of the tile at every call.

**Test.** `test_a_put_global_of_padded_records_can_be_repeated` in `tests/arrays/test_repeated_calls.py`.
