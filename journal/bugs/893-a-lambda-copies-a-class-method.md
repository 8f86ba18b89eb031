# Bug 893: a lambda in a message made a script's class method use the sender's globals

**How it showed.** Rank 0 sent `Grid.my_rows`, a `@classmethod`, beside a lambda. On rank 3 it gave rank 0's rows.

**Found by.** A tester of the fix for [bug 728](728-a-lambda-copies-a-scripts-function.md), which missed it.

**Cause.** cloudpickle sends a bound method's function. Looking that function's name up in the main module gave a bound method, so it was not taken for the script's own, and was copied.

**Fix.** The lookup gives a class method's function, at both ends (`in_main` in `_definitions.py`).

**Cost.** None beyond that of 728.

**Test.** `test_and_so_does_a_class_method` in `tests/notebooks/test_cells.py`.

**Attacked.** A tester reran the case, and sent 14 kinds of method with and without a lambda: decorated, cached, inherited, nested, of an enum, of a metaclass and others. Thirteen used the receiver's globals both ways. A private class method (`__name`) raised `BadMessage` alone, and beside a lambda it was still copied, with the sender's globals (one run). The new test was only read.
