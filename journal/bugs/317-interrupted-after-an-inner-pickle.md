# Bug 317: an interrupted `pickle.loads` spent the tickets of the pickles inside it

**How it showed.** An object pickled its own state, with a handle in it. Ctrl-C stopped the outer `pickle.loads` in a later object, and the retry raised `HandleExpired`.

**Found by.** A tester of the fix of [bug 34](034-interrupted-calls.md), whose page mentioned it.

**Cause.** The inner load became final as the inner unpickler returned. The outer one may have no handle of its own, and then nothing watches it.

**Fix.** A load that is made under an outer unpickler passes to the frame that called that, and becomes final as that call returns. So does a `worker.loads`.
At first the outer one was known only by a frame named `__setstate__`, which missed decorators, and functions that `__reduce__` names. But an unpickler looks up whatever it calls, and Python tells audit hooks of that.
So a hook now tags the calling frame. The tag ends with the frame, and counts only at that instruction and in that process. A worker that the pickle's code closes first makes its loads final.

**Cost.** Importing Moorings adds an audit hook. Each audited event in the process, such as `id` or `open`, takes about 400 ns more, and each class that any unpickler looks up about 2 µs, on a busy machine. The caller's frame is left with an `f_trace`, which passes on to any earlier one.
Each load of a plain pickle with handles, and each `worker.loads` that spends a ticket, looks through the stack once. If the process ends before the outer load does, the inner tickets are open again.

**The end of an unpickler.** The tag outlasted it. In `list(map(work, map(pickle.loads, jobs)))`, no ticket that `work` loaded was spent until the end, and the store filled (bug 522).
From protocol 4, an unpickler remembers the name of each module that it has looked up. So the tag keeps the latest such string, and counts only while something else has it too.
And the hook tagged the frame of an overriding `find_class`, such as dill's, which ends at once (bug 523). It now passes over frames of that name.
The hook stays for all its cost, since it is what keeps these values from being freed early, and nothing else shows an unpickler that is written in C.

**Test.** `test_an_interrupted_pickle_has_not_spent_the_tickets_of_those_inside_it` in `tests/tickets/test_interrupted_loads.py`. `test_an_unpickler_that_has_ended_does_not_delay_the_loads_of_what_it_feeds` and the two after it guard against late frees.

**Given up: an early free.** The hook can't hear of what was looked up before Moorings was imported. So if the outer load itself is what imports it, only `__setstate__` is known, until the next look-up.
`test_a_pickle_that_imports_moorings_has_not_spent_the_tickets_of_those_inside_it` is expected to fail. By reading, the same goes for an unpickler that is used again from another line, and remembers the function from its last pickle.
Nor does it hear of a `find_class` that never calls its base's: that case of `test_an_unpickler_with_its_own_table_has_not_spent_the_tickets_of_those_inside_it` is expected to fail.

**Given up: a late free.** The end of an unpickler is not seen if its pickle is optimized or of protocol 3 or less, if its last look-up imported the module, if it is kept, or if it has a `find_class` in Python.
Then a function that is called next from the same instruction, as by `map`, has its loads become final only as that instruction ends. That is the late side, and the case `[protocol 2]` is expected to fail.
Take a kept unpickler whose pickle calls `work`, and one whose pickle only names it, so that `map` then calls it from the same instruction. The look-ups, the frames and the live objects are the same. The first load in `work` must wait for the instruction, and the second should not.

**Attacked.** A tester interrupted and retried 144 pickles on each of Python 3.11, 3.12 and 3.13: with three unpicklers, handles before and after the object, `super`, several inner pickles, and a signal that nothing looked for.
Only the 24 with a decorator failed.

A tester saw seven cases of the test fail without the audit hook. On Python 3.11, 3.12 and 3.13, a trace function, `pdb` and `coverage` saw the same of a small program as before. An unpickler with its own `find_class`, such as dill's, still has the bug (bug 523). And the hook brought a new one: in `list(map(work, map(pickle.loads, jobs)))` no ticket that `work` loads is spent until the end, which filled the store (bug 522).

**A wrapped `find_class`.** A tester found that a `find_class` with a decorator, or one that calls its base's from another method, hid the outer pickle (bug 583). The hook tagged the nearest frame that is not named `find_class`, which ends at once.
Now that method's first argument shows the unpickler, and the hook tags the caller of the frame that runs what its class has as `find_class`. Each look-up of any unpickler's reads up to eight frames for that.
The cases `[True]` and `[decorated]` of `test_an_unpickler_with_its_own_table_has_not_spent_the_tickets_of_those_inside_it` failed before.
It still missed a decorator that is no Python function, a method that was defined under another name, and a base that is called from more than eight frames down. [Those were mended later](#a-find_class-under-another-name).

**Attacked again.** A tester of these mends reran the cases of bugs 522 and 523, and saw four cases of the tests fail without them. On Python 3.11, 1,350 pickles were interrupted and retried: nine ways to load, six to dump, and five kinds of inner handle, behind other inner pickles. The tag never ended too soon, and no ticket was left. All 144 that failed had a `find_class` with a decorator, or one that calls its base's from a helper, which then still had the bug (bug 583).

**The attempt that failed.** In all three early frees, the only trace of the outer unpickler is a frame that has called native code. So every such call was taken for an unpickler, which needs no hook.
The pickle that imports Moorings then kept its ticket. But Python calls a class's `__init__` in that way too. A loop in one, which put, loaded and dropped a MiB at a time, raised `StoreFull` after 64 turns, as none of its tickets was spent.
Three cases that guard against late frees failed as well, and the two with their own `find_class` still did not pass. To fill the store of a program that has no signal or inner pickle is worse, so that was undone.

**Check replaced.** The test of an unpickler's own table waited for the store to be empty before its retry, so no fix could have passed it. [It now fetches the value](../runs/test-changes.md#a-retry-that-waited-for-its-value-to-go).

**Attacked again.** A tester agrees that the old test of an unpickler's own table could not have passed, and that the new one is stricter. The arguments about the first import, a table that never asks its base, and the late free were read, and are sound. But a `find_class` with a decorator or a helper has a fix left: tag the caller of the frame whose code is that of `type(self).find_class`. A trial build with that passed the script of bug 583 and that case of the test, and of 38 tests of inner pickles and unpicklers only the three other expected failures failed.

## A `find_class` under another name

**How it showed.** With `find_class = some_function`, no running frame had that name, so an interrupted load spent its inner tickets. So it did if the base was called from far below, or the decorator was an object.

**Fix.** A frame is also known by what it runs (`crates/python/src/find_class.rs`). The hook collects what each subclass of the two unpicklers has as `find_class`, and looks for those on the whole stack.
If the running function names a `find_class`, and no `load` or `loads`, it adds what the unpicklers in that function's variables have, since an instance can have its own. The running frame is now always tagged too.

**Cost.** Each look-up of any unpickler walks the stack. A small load with one took 7 µs near the top, as before, and 12 µs from 50 frames down, on a busy machine.

**Test.** The first nine cases of `test_an_unpickler_with_a_wrapped_find_class_has_not_spent_inner_tickets`. Eight failed before. The two tests ahead of it guard against late frees.

**Given up: an early free.** An instance's own `find_class` is still missed if no function of that name is running, and the one that calls the base's does not name it and have the unpickler in a variable, or names a `load` too.
That is so of `self.find_class = logged(self.find_class)`, where the class has none in Python. Only the variables of the running frame show the unpickler, and its code is like that of any function which calls `pickle.loads`.
So we tried reading them whatever the code. That passed this case. But before Python 3.13 a frame keeps what was read until it ends, so any function that loaded any pickle kept the handles that it deleted afterwards.
`test_the_search_for_a_find_class_keeps_no_variable_of_the_loads_caller` failed, and it was undone. `test_an_unpickler_that_hides_its_find_class_has_not_spent_inner_tickets` is expected to fail.

**Attacked again.** A tester saw eight cases of the test fail without the fix, and all pass in three runs with it. Nine more kinds of `find_class`, such as a lambda, a property, a descriptor and a `singledispatchmethod`, were interrupted and retried with protocols 2 and 5. All kept their inner tickets, where eight had not before. Only Python 3.11 was run, and the part given up was only read.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. The hook and the tracing above have been removed. An interrupted `pickle.loads` has spent the tickets that it reached, and their values are held for only 3 s more. A passing test still records today's behaviour, and must go with a fix.

`test_a_pickle_can_be_loaded_again_long_after_its_interruption`, in `tests/tickets/test_unfinished_tickets.py`, is expected to fail.

**Given up.** Each attempt above still freed values early, or filled the store. What is left to try is to keep a value whose handle is collected while an exception is being raised.
But `pickle.loads(data)` and `pickle.loads(socket.recv(n))` look the same to a handle. After an interruption the first must keep its value, and the second, whose bytes are gone, would keep it for good. `worker.loads` takes the late side, and says so.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
