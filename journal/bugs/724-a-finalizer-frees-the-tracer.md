# Bug 724: a finalizer in the middle of a load freed the trace function in use

**How it showed.** On Python 3.11, a program that unpickled handles had a finalizer that sent a message, or unpickled another. A load raised a nonsensical `TypeError`, or the process died of SIGSEGV.

**Found by.** A tester of the clients.

**Cause.** Python reads the thread's trace function, makes a frame object, which may start a collection, and then calls the function with no reference of its own. The finalizer's call installed a new trace function, which freed that one.
There were two relatives. A frame's tag was replaced, and so freed, in the same way; that one was found by reading, and never seen to crash. And a collection could start inside our own `sys.settrace`, where Python refuses another, so the finalizer's call raised `RuntimeError`.

**Fix.** A thread keeps each of its trace functions until it ends, and uses again one that nothing else refers to. A late call of one that has been replaced does no harm. A tag is changed in place. No collection starts while we set a trace function.

**Cost.** A debugger's trace function may stay alive after it has been removed, until the thread's next loads or its end.

**Test.** `tests/handoffs/test_exchange.py` has the collection come at each allocation in turn.

**Attacked.** A tester reran the script that first showed it, which passes. On the code before the fix, two of the three new test cases crash, and "loads with no frame" passes. Then 6,900 loads, each with a finalizer that loaded and sent, ran on Python 3.11 with collections at random allocations, in one thread and in four, one of them traced: no error, and nothing stayed. Later versions of Python were not tried.
