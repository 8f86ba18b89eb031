# Bug 317: an interrupted `pickle.loads` spent the tickets of the pickles inside it

**How it showed.** An object pickled its own state, with a handle in it. Ctrl-C stopped the outer `pickle.loads` in a later object, and the retry raised `HandleExpired`.

**Found by.** A tester of the fix of [bug 34](bug-034-interrupted-calls.md), whose page mentioned it.

**Cause.** The inner load became final as the inner unpickler returned. The outer one may have no handle of its own, and then nothing watches it.

**Fix.** In part. A plain pickle's loads that are made under a `__setstate__` pass to the frame that called that, and become final as that call returns.

**Cost.** Each load of a plain pickle with handles looks through the stack once. If such a `__setstate__` closes the worker, or the process ends before the outer load does, those tickets are open again.

**Test.** `test_an_interrupted_pickle_has_not_spent_the_tickets_of_those_inside_it` in `tests/test_interruptions.py`.

**Still open.** A function that `__reduce__` names has nothing to know it by, so a pickle that it loads is final at once. That case of the test is expected to fail. `worker.dumps` and `worker.loads` have no such case.
A `worker.loads` that a plain pickle's own code calls is final at once too. Such a pickle might be marked as it is made, since the stack then shows the `__reduce__`. That was not tried.
A `__setstate__` with a decorator has the same fault, since the loads pass only to the decorator's frame. That case is expected to fail too. By reading, a `__setstate__` that is another function under that name has it as well.

**Attacked.** A tester interrupted and retried 144 pickles on each of Python 3.11, 3.12 and 3.13: with three unpicklers, handles before and after the object, `super`, several inner pickles, and a signal that nothing looked for.
Only the 24 with a decorator failed.
