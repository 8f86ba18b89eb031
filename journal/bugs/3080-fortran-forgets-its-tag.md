# Bug 3080: Fortran's `recv` forgets its tag after a timeout

**Found by.** A model that tested the connectors.

**How it shows.** A loop polls for the next temperature with the last one's tag, and gets the salinity.

**Cause.** `bindings/fortran/moorings.f90` replaces `message` even when the call fails. That deallocates `message%tag`, which the next call takes for an absent argument.

**Fix.** A call that fails keeps the parts of `message` that may be its arguments: the sender and tag of a `recv` that chose by them, the text of a `lookup` by that name, and the root's message in a broadcast. The rest is emptied as before.
To leave all of `message` was rejected on paper: a loop that drops `message%handles` after every try would drop handles that it had kept.

**Test.** `test_a_recv_that_is_repeated_after_a_timeout_keeps_its_tag`, in `tests/languages/test_fortran.py`.
