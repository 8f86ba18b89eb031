# Bug 1032: an object that writes to an array as it is unpickled was saved, and could never be fetched

**How it showed.** A checkpoint had an object whose `__setstate__` cleared a scratch array, or SciPy's `DiscreteAliasUrn`. `put` confirmed it, and every `fetch` raised `ValueError: ... read-only`.

**Found by.** A tester of the clients.

**Cause.** The unpickler got only read-only views of the store.

**Fix.** If unpickling fails with a kind of error that a refused write gives, or with one that was raised in handling such an error, it is tried once more with copies of the arrays. Moorings' own errors and a signal's are never tried again.
The second try has handles of its own, since the first may have dropped its.

**Cost.** Such a fetch copies all the value's arrays, and runs `__setstate__` twice. So does one that fails for another reason with such an error. Each fetch of an object with arrays duplicates its handles for a moment.

**Test.** `test_an_object_that_writes_as_it_is_unpickled_gets_copies` in `tests/values/test_values.py`.

**Attacked.** A tester reran the find, and the new tests fail without the fix. A second try also worked with an inner pickle of a handle and with `fetch_async`. In 6,000 fetches of a value with 20 handles, under an alarm that raises `ValueError`, no signal was swallowed, no fetch returned a dropped handle, and the store was empty at the end. But an object that interns itself as it is unpickled keeps the first try's dropped handle (bug 1242); timeouts and node faults were not tried.
