# Bug 1591: a message kept its body's class alive, with the handles in it

**How it showed.** A function defined a class with handles as attributes, and sent an instance as a message. The class was never collected, so its values were not freed. Ten such classes with 6 MiB each filled a store of 64 MiB.

**Found by.** A tester of the fixes to editions.

**Cause.** The encoder remembers how to write each class's instances. Each entry held its class, until there were 1,024.

**Fix.** A class whose instances are left to pickle, as are all that can't be imported, is remembered by a weak reference. A class that could be imported when it was sent is still held, even if its module lets go of it later.

**Cost.** One more look-up and one small allocation for a message that is pickled for its class's sake. This was not measured.

**Test.** `test_a_class_and_its_handles_are_freed_though_an_instance_was_a_message` in `tests/test_editions.py`.

**Attacked.** A tester reran the first script, and every class was freed. Instances of 300 short-lived classes, every other one with its own `__reduce__`, were then sent with a collection after each, and all arrived right. Threads were not tried, and the fix was not reverted.
