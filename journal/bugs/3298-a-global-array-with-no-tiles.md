# Bug 3298: a global array with no tiles loses a structured dtype

**Found by.** A model that tested values, as a lead. The model that fixed it showed it.

**How it showed.** A structured fill value was accepted, though the array could have only opaque bytes.

**Cause.** A tiling has only a dtype's code. The rest comes from the first tile.

**Fix.** It is refused, and the error says to give an empty tile.

**Test.** `test_an_array_with_no_tiles_is_refused_a_dtype_that_it_would_lose`, in `tests/arrays/test_global_arrays.py`.
