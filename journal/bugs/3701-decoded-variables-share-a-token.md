# Bug 3701: a decoded lazy variable has the Dask token of its raw numbers

**Found by.** A model that tested the fixes of the connectors.

**How it showed.** `decode_cf(lazy)` and `lazy.drop_attrs()` had one token, so a pure task gave the other's answer: 1.0 for 100.0. The fix of bug 3536 caused it.

**Cause.** The token was made from the handle and the selections, and passed over wrappers that change the numbers.

**Fix.** Only a variable with nothing but selections gets such a token. Dask reads any other, as it did before.

**Test.** `test_a_decoded_variable_has_another_token_than_its_stored_numbers` in `tests/with_dask/test_collections.py`.
