# Bug 98: a cancelled call with another worker's handle leaks the value

**How it showed.** An `aio` fetch of a handle of another worker in the same process was cancelled. The value stayed for as long as the fetching worker lived.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Such a handle is handed over by a hidden ticket. A load that is given up leaves its ticket for a retry, and nobody had this one's bytes.

**Fix.** The hidden ticket is withdrawn if its load fails in any way.

**Cost.** None.

**Test.** `test_a_call_that_is_given_up_as_it_borrows_another_workers_handle_leaks_nothing` in `tests/processes/test_interruptions.py`.

**Attacked.** A second reader read the fix and reran its test, and found nothing.
