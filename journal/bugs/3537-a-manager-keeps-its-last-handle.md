# Bug 3537: a manager's queue keeps a value that has been taken from it

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a handle goes through a `Manager().Queue()`, and both ends drop it. Its value stays until those threads next call the manager, or end. It passes if the queue is a plain `multiprocessing.Queue`.

**Promise.** Memory is reclaimed within 15 s of the last drop.

**Cause.** The manager's process loads each handle. Its `serve_client` keeps each connection's last request and reply in local variables, where the program can't drop them.

**Given up.** The manager keeps any object in this way, as we saw with a plain one and no Moorings. Its handle can't tell a queue, which has let go of it, from a manager's list, which has not. So to drop it after a reply would free values early. It is at most one request and one reply for each connection.

**Test.** `test_a_value_that_has_left_a_managers_queue_is_freed` in `tests/pools/test_queues.py`, which is expected to fail.
