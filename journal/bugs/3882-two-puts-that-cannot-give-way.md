# Bug 3882: two puts that can't give way wait for each other

**Found by** the model that fixed [bug 3332](3332-two-hosts-on-default-memory-wait-for-each-other.md).

**How it shows.** As that bug does, if both hosts use `put_async`. A sealed draft can't give way either.

**Cause.** The store has the only copy by then, and neither host may take a second.

**Given up.** One of the two must fail, unless a host passes the bound of bug 3122. Nothing has been confirmed.

**Fix.** One fails, and after 0.1 s. The host that joined first tells the other that only its own put is in the way, and can't give way. If the other finds the same, its put raises `StoreFull`, and the first is saved.
A timer alone would have needed no message. But the later host can't tell whether the other's put is a blocking one, which gives way after 2 s, so it would have had to wait longer than that.

**Test.** `test_of_two_puts_that_cannot_give_way_one_fails_at_once_and_the_other_is_saved`, in `tests/keeping/test_memory.py`. It replaces a case that expected both puts to be saved, which no store of that size can do.
