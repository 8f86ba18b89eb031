# Bug 228: a message that was pickled twice left a ticket for good

**How it showed.** An object pickled a handle in `__getstate__`, and the body also had a lambda. The send succeeded, and the value stayed after every worker had closed.

**Found by.** A tester of the clients.

**Cause.** A body that needs cloudpickle is pickled twice. Nobody loaded the tickets of the first try.

**Fix.** The tickets of a message's inner pickles are noted. One is withdrawn if it is found in a try that is thrown away, and not in the message. A pickler that has failed is searched through its memo.

**Cost.** Such a message is searched, as [a value is](bug-058-handle-in-an-inner-pickle.md). A ticket that can't be seen stays, which is what was given up there.

**Test.** `test_a_message_that_is_pickled_twice_keeps_only_the_tickets_that_it_carries` in `tests/test_nests.py`.

**Still open.** The Dask plugin finds the handles in an object by a pickling that it throws away, and the tickets of that one's inner pickles stay. They can't simply be withdrawn: an object may keep
its pickle for the next time, which the search does not see, and its value would be freed early. `test_a_result_that_pickles_its_own_handle_leaves_no_ticket` in `tests/test_dask.py` is expected to fail.

**Attacked.** A tester reran the first case, and found that the fix could free a value early, which is [bug 330](bug-330-cached-inner-pickle-in-an-array.md).
One more case is still open: a `send` that fails keeps the tickets of its inner pickles, since the object may have kept its pickle for the retry. `test_an_inner_pickle_ends_with_a_send_that_fails` is expected to fail.
