# Bug 238: a notebook's class that used a worker was taken for a later one

**How it showed.** `Row(lon=-30, lat=60)` was put, its cell was edited, and the fetch gave `lat=-30`. One of its methods used the global `worker`.

**Found by.** A tester of the clients.

**Cause.** If any definition could not be pickled, the whole body silently went by name, without the check of bug 40.

**Fix.** Such a class goes by its name and its fields, and such a function by its name and a digest of its code and defaults, and of the functions and constants that it uses. A receiver that has no match raises. Refusing such functions was tried first, and broke programs that only send to themselves.

**Cost.** The sender pickles each named function of a notebook twice. A value with such a definition can't be fetched once its cell has been edited, or such a constant has changed.

**Test.** `test_a_definition_that_uses_a_worker_is_never_taken_for_a_later_one` in `tests/notebooks/test_classes.py`.

**Attacked.** A tester finds the error a fix: the guide has always said that a definition can't take a worker, and the first case now raises where it gave `lat=-30`.
But only a function's outermost code was compared. If it was decorated, or only its helper or its `dt` had changed, the later one was still run in silence. That is mended:
`test_nor_is_a_function_of_which_only_something_that_it_uses_has_changed`. The lists, arrays and classes that such a function uses are still the receiver's, as with plain pickle.

A second tester found that the later one was still run if what had changed was a default, in a `partial` or a tuple, a built-in function, an attribute of the function, or under `singledispatch`. That is mended, with no tester:
`test_nor_one_that_reaches_what_has_changed_in_a_roundabout_way`. Modules, dates and other objects are still the receiver's, and so are the methods of a class that goes by name. A function that counts in a global is refused once it has counted.
