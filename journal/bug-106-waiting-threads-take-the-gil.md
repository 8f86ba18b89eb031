# Bug 106: a put fails while another thread holds the GIL, and idle threads stall the process

**How it showed.** A large put raised `NotSaved` while another thread held the GIL for 90 s. Beside 5,000 threads that waited in `recv`, each call took seconds.

**Cause.** Every waiting or copying thread took the GIL each 100 ms to look for signals, which only the main thread can have.

**Fix.** Only the main thread looks, and no thread does in the middle of a copy. That left a put on the main thread that waits for room, and one of `moorings.aio` whose loop is held up. So the node's deadline for a put
no longer runs until the worker has written its last byte.

**Cost.** Ctrl-C during a put's copy is answered when the copy has ended. A put that can't be saved raises `NotSaved` later, by the time that its copy took. A worker that is held up keeps its put's room on both hosts meanwhile.

**Test.** `test_a_threads_call_goes_on_while_another_thread_holds_the_gil` and the two after it in `tests/test_interruptions.py`.

**Attacked.** A second reader forced the case of the put that waits for room.
