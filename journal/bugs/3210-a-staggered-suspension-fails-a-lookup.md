# Bug 3210: a staggered suspension fails a lookup

**How it showed.** Most voters were suspended 12 s before the caller's host. A `lookup` and a `connect` by name failed after 10 s. The manual says that no call fails if the hosts stop within 26 s of each other.

**Found by.** A model that tested messages, tickets and names under faults.

**Cause.** `LOG_WAIT` is 10 s, as the reference says, which is less than the stagger that the manual allows.

**Given up.** Two promises contradict each other here. For those 10 s a node can't tell suspended voters from dead ones, so it can't both end the wait for a leader after 10 s and outlast a stagger of 26. The 10 s stay, since programs time their retries by them. Nothing is lost, and a retry works.

**Test.** `test_a_lookup_outlasts_a_log_that_is_suspended_13_s_before_its_host`, in `tests/membership/test_suspension.py`, is expected to fail.
