# 5010: a collection fails a process's first `send` of a named tuple

**Found by** a run of 1,000 workers, each with a thread that receives. It stopped in five tries of five, with no fault.

**How it showed.** The first `send` of a named tuple raised `KeyError: '__getnewargs__'`.

**Cause.** That send imports `_classes.py`, which made a named tuple's class only to read one function from `vars` of it. The view that `vars` gives
keeps the dictionary alive, and not the class. A class is always in a cycle, so it lasts until the next collection, which then *empties* its dictionary.
If another thread collected between the call and the subscript, the name was gone.

**Fix.** The module keeps the class.

**The rest of its kind.** Every other `vars` in the package is of a module, of an instance, whose dictionary a collection does not empty while it is
referred to, or of a class that the caller or the plan holds.

**Test.** `tests/processes/test_forks_and_exits.py` imports every private module while it collects garbage before each instruction. It raises the same `KeyError` at 8aeee3aa, and finds nothing else.
