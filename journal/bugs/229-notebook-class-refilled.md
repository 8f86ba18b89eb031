# Bug 229: receiving an instance of a notebook's class changed what older ones computed

**How it showed.** Two models were put, with the global `dt` at 60 and at 600. Once both were fetched, both used the last one's.

**Found by.** A tester of the clients.

**Cause.** Each definition of one class filled in the same copy again, under the older instances. Bug 39 stopped that only for the receiver's own classes.

**Fix.** A definition carries a digest of the class: its attributes, bases, methods and their globals. The receiver makes one class for each digest, and fills it in once. A copy has the same digest as its original, so an instance that comes through a third process is of the same class. A class with handles in it is made again for another worker, or after one of them was dropped.

**Cost.** The sender pickles each class twice, and hashes the arrays that it uses. Instances of two editions are of two classes, so `isinstance`, and `==` of dataclasses and enumerations, tell them apart. What the receiver changes in a class is no longer reset by the next message. A class is cyclic garbage, so its handles last until Python collects it.

**Test.** `test_receiving_an_instance_does_not_change_what_an_older_one_computes` in `tests/notebooks/test_cells.py`. The two after it check that classes are not made needlessly, or kept wrongly.

**Attacked.** A tester sent flags, generic and abstract classes, metaclasses, and classes that refer to each other, before and after using them. Merely reading `__annotations__` made a second edition. That is mended:
`test_what_functools_caches_travels_with_its_definition`. A method that counts in a global now goes on counting in the instances of later messages, as that of an imported class does. That is the cost above, and the guide now says so.
The tester also found [bug 321](321-functools-caches-do-not-travel.md).
A second tester read the mend for `__annotations__` and ran its test, and found nothing.
