# Bug 723: a child that a C program forked at exit read another value's bytes

**How it showed.** An `atexit` hook forked, on a thread that had forked before. The parent let go of an array of 5s, and the child's then had 9s.

**Found by.** A tester of the clients.

**Cause.** The handlers of a fork passed their state in a thread-local variable, which `exit` had already destroyed. They then did nothing.

**Fix.** That variable has no destructor.

**Cost.** None.

**Test.** `test_a_child_that_is_forked_at_exit_keeps_its_array` in `tests/processes/test_forks_and_exits.py` fails without the fix.

**Attacked.** A tester reran the case, and the child's array stayed as it was. So it did when the fork came from a library destructor, or from a thread's key destructor, both of which read another value's bytes on the code before the fix. The new test itself was only read.
