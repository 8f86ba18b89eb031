# Bug 6472: the audit excuses any `close` that raises near a fault

**Found by.** A model that read the audit's new rule for a `close` that raises. It is a fault of the judge, and not of the store.

**How it shows.** On made-up records the judge accepted `Expelled` after a stranger's host had paused for 0.5 s, and a `Timeout` after 1 ms from a worker that had sent nothing.

**Cause.** The rule asked only whether any worker's host was in trouble.

**Fix.** `Expelled` needs a fault that can end that worker, as for any call. `Timeout` needs a wait of 5 s, a message that the worker sent, and trouble on its own host or on a receiver's.

**Test.** `test_a_close_may_fail_only_after_waiting_for_a_receiver`, in `tests/judges/test_audit.py`.
