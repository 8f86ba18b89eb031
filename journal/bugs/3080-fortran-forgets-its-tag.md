# Bug 3080: Fortran's `recv` forgets its tag after a timeout

**Found by.** A model that tested the connectors.

**How it shows.** A loop polls for the next temperature with the last one's tag, and gets the salinity.

**Cause.** `bindings/fortran/moorings.f90` replaces `message` even when the call fails. That deallocates `message%tag`, which the next call takes for an absent argument.

**Still open.** It is untried to leave `message` as it was when the call fails.

**Test.** `test_a_recv_that_is_repeated_after_a_timeout_keeps_its_tag`, in `tests/integrations/test_fortran_polling.py`, is expected to fail.
