# Bug 6076: sending a step's field ignores its timeout

**Found by.** A model that tested the clients and connectors.

**How it shows.** A reader sends a field of a step with `timeout=0.3`, just after the model's host has been paused. The call lasts until the backup has taken over, which took 1.4 to 2.1 s. In asyncio no other task runs meanwhile. `publish`, `put`, `dumps`, `append` and `done(state=)` take the same path.

**Cause.** A field takes its handles only as it is pickled. `StepField::hold`, in `crates/python/src/steps.rs`, blocks for them with no deadline, and is no task of the loop.

**Not fixed.** The handles should be taken within the call's own wait, after the pickling. That touches every call that pickles, and was not built. The design in [bug 5941](5941-a-step-waits-for-a-silent-owner.md) would remove the wait itself.

**Test.** `test_sending_a_steps_field_keeps_to_its_timeout_while_a_host_is_silent`, in `tests/streams/test_items.py`, is expected to fail. It has two hosts, so that no takeover ends the wait.
