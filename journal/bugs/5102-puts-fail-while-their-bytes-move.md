# Bug 5102: puts fail while their bytes move

**How it showed.** 32 workers of one host each put 24 MB at once, on a healthy link of 100 Mbit/s. The bytes need 65 s, and half the puts raised `NotSaved` after 49 s.

**Cause.** A put's deadline allowed for its own worker's unsaved bytes, at 5 MiB/s. Other workers' bytes, and any slower link, were left out. Fetches and long messages had formulas of the same kind.

**Fixed.** No rate is assumed. [A call gives up only when nothing ahead of it has moved](../decisions/one-machine-for-a-call.md). All 32 are saved, in 66 s.

**Tests.** `test_ranks_that_put_at_once_are_all_saved` and the next, in `tests/fetches/test_slow_links.py`, and `no_put_fails_while_its_bytes_move`, in `testing/sim/tests/busy_links.rs`.
