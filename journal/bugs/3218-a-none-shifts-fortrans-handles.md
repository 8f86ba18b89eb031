# Bug 3218: a `None` among handles moves Fortran's later handles up

**How it showed.** Python sent `[sst, None, ice]`. Fortran got two handles, with no error, and its `handles(2)` was the ice. The reference says that any body but handles and one string fails with `moorings_bad_message`.

**Found by.** A model that tested the clients and connectors.

**Cause.** `decode`, in `crates/c/src/body.rs`, passes over a `None` anywhere, and not only as the whole body.

**Fix.** `None` is read only as a whole body. Anywhere else it gives `moorings_bad_message`, as the reference says.

**Test.** `test_a_none_does_not_move_later_handles_up` in `tests/languages/test_fortran.py`.
