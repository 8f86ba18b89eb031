# Bug 1100: a lambda in a message made a script's private method use the sender's globals

**How it showed.** A `@classmethod` named `__rank` was sent beside a lambda, and gave the sender's rank.

**Found by.** A tester of the fix for [bug 893](893-a-lambda-copies-a-class-method.md), which missed it.

**Cause.** A class keeps such a name as `_Grid__rank`, but the qualified name does not show that. So `in_main` in `_definitions.py` did not find the function, and it was copied. The same went for static and plain methods, and for private inner classes.

**Fix.** The lookup mangles a class's private names as Python does, at both ends.

**Cost.** None. With no lambda beside it, a private method still raises `BadMessage`, since Python's own pickle can't load one.

**Test.** `test_and_so_does_a_private_method` in `tests/notebooks/test_cells.py`.

**Attacked.** A tester saw the test fail on the old code and pass on the new. The change was read, and no relative was tried.
