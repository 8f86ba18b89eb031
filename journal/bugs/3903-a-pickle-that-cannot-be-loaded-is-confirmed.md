# 3903: an object whose own pickle can't be loaded is confirmed

**Found by** reading [one conversion](../decisions/one-conversion.md), which admitted it without a number.

**How it showed.** An exception whose `__init__` takes two arguments and passes on one is put or published. The call returns, and every fetch or lookup raises. The name's earlier object is gone. cf8c3f30 has it too, and so has `pickle.dump` to a file.

**Cause.** Pickle records a call of the program's own code, and only the reader makes it.

**Given up.** A trial load in `_pickling._dump` was tried on a real cluster. It refused that exception, and harmed two sound programs:

- An object that removes its scratch file in `__del__` lost the file during `put`, as the trial copy was collected.
- An object that opens a file in `__setstate__` could not be put where that file did not exist, though only its reader needs it.

No check can be exact. Whether a load works depends on the reader's modules and files at a later time, and the only way to learn what code does is to run it, with its effects.

**Test.** `test_what_is_confirmed_can_be_read_back` in `tests/values/test_classes.py`, an expected failure.

## Fixed

The argument above is about running the code. The case that was reported needs no run: the pickle's arguments don't bind to the class's `__new__` or `__init__`. Such an object is now refused by `put`, `send`, `dumps` and `publish`,
before anything has changed. [The decision](../decisions/lazy-objects.md#pickles-that-no-reader-can-load) has the details, and `tests/values/test_classes.py` the cases, which replace the test above.
An object whose own code raises as it is loaded still fails only at the reader. Its bytes are kept, and a reader that has what it needs can load them.
