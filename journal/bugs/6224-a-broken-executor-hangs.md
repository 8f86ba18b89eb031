# Bug 6224: an executor that breaks hangs, once a handle has passed through it

**Found by.** A model that tested the clients and connectors.

**How it shows.** In Python 3.14.8, an executor that can't replace a child should fail its futures with `BrokenProcessPool`. If it had had a handle, its thread died of a `TypeError`, and the futures never ended.

**Cause.** We wrap its private `terminate_broken`, and the wrapper took only the one argument that older Pythons give.

**Fix.** The wrapper passes on whatever it is given, as that of a pool's `terminate` already did.

**Test.** `test_an_executor_that_is_collected_ends_its_futures_though_they_have_handles`, in `tests/pools/test_starts_and_ends.py`.
