# Bug 1043: `ls` counted a value once for each handle in a reusable or addressed ticket

**How it showed.** A ticket had 40 handles to one value of 10 MB. `ls` gave its size as 400 MB.

**Found by.** A tester of operations.

**Cause.** The size of such a ticket was the sum over its handles. An open one was already tallied by value.

**Fix.** It is the sum over its distinct values.

**Cost.** None.

**Test.** `test_ls_counts_each_value_of_a_ticket_once`, in `tests/watching/test_page_and_metrics.py`, fails without the fix for both kinds.

**Attacked.** A tester reran the case, and made 90 open, addressed and reusable tickets of random nests with shared values. `ls` on another host gave each the exact size of its distinct values. The new test fails without the fix for both kinds.
