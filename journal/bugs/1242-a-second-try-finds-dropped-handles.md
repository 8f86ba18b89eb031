# Bug 1242: a fetch that was tried twice returned a dropped handle

**How it showed.** An object with a handle interned itself as it was unpickled, and a later one wrote to an array. The handle raised `HandleDropped`.

**Found by.** A tester of the fix of 1032.

**Cause.** The first try dropped its handles, and the program's cache gave its object to the second.

**Fix.** The first try's handles are dropped only if the whole fetch fails.

**Cost.** Otherwise they last until nothing refers to them, which may take a garbage collection.

**Test.** `test_a_handle_that_the_first_try_has_interned_holds_its_value` in `tests/fetches/test_fetches.py`.

**Attacked.** A tester reran the find, which passes, and the new test fails without the fix. After a fetch that was tried twice, dropping the returned handle freed its value within 1.5 s. If the object was in a reference cycle, the value stayed until a garbage collection, as the cost says; before 1032 was fixed, that fetch raised. Signals during the second try were not aimed at.
