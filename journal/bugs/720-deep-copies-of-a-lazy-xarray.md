# Bug 720: deep copies of a lazy xarray changed with it

**How it showed.** A loop assigned to an object from `store`, and kept a deep copy at each step. Every copy had the last step's numbers. And a write to the `values` of a selection by a list was thrown away, with no error.

**Found by.** A tester of the clients.

**Cause.** xarray's `CopyOnWriteArray` shares its array with a deep copy, even once an assignment has brought that into memory, and goes on writing to it. A selection by a list was read into a new, writable array each time.

**Fix.** A subclass really copies an array that is in memory. All that is read from the store is read-only, as slices already were.
An assignment to a lazy selection changes only that selection, as with `open_dataset`, so `lazy[0][1] = 9` changes nothing. It can't be told from `part = lazy[0]; part[1] = 9`, which must work.

**Cost.** A loaded selection by a list, a transpose or an array of objects must now be copied before it is changed.

**Test.** `test_a_deep_copy_of_a_lazy_array_does_not_change_with_it` and `test_a_write_to_what_a_lazy_array_has_read_is_refused_and_not_lost` in `tests/values/test_xarray.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw four of the five new test cases fail on the code before the fix. In 1,500 random runs of assignments, selections, copies and tickets, with a deep copy kept at each step, 921 gave what a dataset in memory gives, 579 raised, and none differed. That `lazy[0][1] = 9` changes nothing breaks no listed promise: the guide offers an object like that of `open_dataset`, and P113 is about what is read.
