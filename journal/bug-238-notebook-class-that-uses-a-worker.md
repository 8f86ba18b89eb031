# Bug 238: a notebook's class that used a worker was taken for a later one

**How it showed.** `Row(lon=-30, lat=60)` was put, its cell was edited, and the fetch gave `lat=-30`. One of its methods used the global `worker`.

**Found by.** A tester of the clients.

**Cause.** If any definition could not be pickled, the whole body silently went by name, without the check of bug 40.

**Fix.** Such a class goes by its name and its fields, and such a function by its name and a digest of its code and defaults. A receiver that has no match raises. Refusing such functions was tried first, and broke programs that only send to themselves.

**Cost.** The sender pickles each named function of a notebook twice. A value with such a definition can't be fetched once its cell has been edited.

**Test.** `test_a_definition_that_uses_a_worker_is_never_taken_for_a_later_one` in `tests/test_notebooks.py`.
