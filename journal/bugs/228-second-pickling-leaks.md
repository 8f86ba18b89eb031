# Bug 228: a message that was pickled twice left a ticket for good

**How it showed.** An object pickled a handle in `__getstate__`, and the body also had a lambda. The send succeeded, and the value stayed after every worker had closed.

**Found by.** A tester of the clients.

**Cause.** A body that needs cloudpickle is pickled twice. Nobody loaded the tickets of the first try.

**Fix.** The tickets of a message's inner pickles are noted. One is withdrawn if it is found in a try that is thrown away, and not in the message. A pickler that has failed is searched through its memo.

**Cost.** Such a message is searched, as [a value is](058-handle-in-an-inner-pickle.md). A ticket that can't be seen stays, which is what was given up there.

**Test.** `test_a_message_that_is_pickled_twice_keeps_only_the_tickets_that_it_carries` in `tests/handoffs/test_nests.py`.

**Given up: a late free.** A `send` that fails keeps the tickets of its inner pickles.
Take one `__getstate__` that returns its pickle compressed, and another that first keeps that pickle, or writes it to a pipe. In both, the handle is asked the same and the outer pickle is the same, and the program then drops its handle.
The first value should now be freed. The second must stay, for a retry that has only the kept pickle, or for the pipe's reader. Nothing that we are shown differs until that comes, which may be at any time. So both take the late side.
That a later call now [holds a cached pickle's value again](058-handle-in-an-inner-pickle.md) does not help, as only the ticket holds it until then.
`test_an_inner_pickle_ends_with_a_send_that_fails` is expected to fail.

**Given up: a late free in Dask.** The plugin finds the handles in an object by a pickling that it throws away, and those tickets stay too.
A search that reads the attributes of an object with its own `__getstate__` or `__reduce__`, and calls neither, was tried. It left no ticket. But it missed a handle that `__getstate__` takes from a table beside the object.
When Dask spilled that result, nothing held the value, and its next task raised `HandleExpired`. That is an early free, so it was undone. Nor can the search withdraw the tickets that it has caused, for the reason above.
`test_a_result_that_pickles_its_own_handle_leaves_no_ticket` in `tests/with_dask/test_datasets_and_answers.py` is expected to fail.

**Attacked.** A tester reran the first case, and found that the fix could free a value early, which is [bug 330](330-cached-inner-pickle-in-an-array.md).

A tester read the argument, and agrees that a ticket can't be withdrawn once `__getstate__` has made it, though a failed `put` takes the other side of the same choice. That settles the failed `send`. It does not settle Dask, since the pickling that is thrown away is the plugin's own, and the argument does not show that it is needed. A search that reads the attributes of such an object, and never calls `__getstate__`, would make no ticket; that has not been tried.

**Attacked again.** A tester read both arguments, and ran nothing. The one about a failed `send` is sound, and the attempt on Dask's search was real. One thing is left to try there: the search could pickle as a `put` does, and withdraw the tickets whose marks it finds, because unlike a failed `send` the plugin goes on to hold those handles for as long as the result lives.
