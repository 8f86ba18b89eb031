# Bug 3632: the timeout of `moorings_ifetch` did not bound its fetch

**Found by.** A model that tested Moorings suspected it, and the one that fixed it showed it.

**How it showed.** With the keepers paused, a fetch that was given 1 s was still open after 15 s.

**Cause.** The timeout covered only the wait for the node's lease.

**Fix.** The request keeps its deadline. A wait that finds it unfinished after that ends it with `MOORINGS_UNAVAILABLE`, since `MOORINGS_TIMEOUT` means that a request is still open. A fetch has at least 0.5 s.

**Cost.** The node goes on fetching, and the bytes are let go when they come.

**Test.** `test_a_started_fetch_ends_at_its_timeout_and_can_be_started_again`, in `tests/languages/test_c.py`.
