# Bug 3537: a manager's queue keeps a value that has been taken from it

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a handle goes through a `Manager().Queue()`, and both ends drop it. Its value stays until those threads next call the manager, or end. It passes if the queue is a plain `multiprocessing.Queue`.

**Promise.** Memory is reclaimed within 15 s of the last drop.

**Cause.** The manager's process loads each handle. Its `serve_client` keeps each connection's last request and reply in local variables, where the program can't drop them.

**Fix.** Open.

**Test.** `test_a_value_that_has_left_a_managers_queue_is_freed` in `tests/integrations/test_idle_managers.py`, which is expected to fail.
