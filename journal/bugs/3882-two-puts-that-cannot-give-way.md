# Bug 3882: two puts that can't give way wait for each other

**Found by** the model that fixed [bug 3332](3332-two-hosts-on-default-memory-wait-for-each-other.md).

**How it shows.** As that bug does, if both hosts use `put_async`. A sealed draft can't give way either.

**Cause.** The store has the only copy by then, and neither host may take a second.

**Given up.** One of the two must fail, unless a host passes the bound of bug 3122. Nothing has been confirmed.

**Test.** The last case of `test_two_hosts_on_default_memory_do_not_wait_for_each_other`, in `tests/operations/test_puts_on_default_memory.py`, is expected to fail.
