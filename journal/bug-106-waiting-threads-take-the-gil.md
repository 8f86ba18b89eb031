# Bug 106: a put fails while another thread holds the GIL, and idle threads stall the process

**How it showed.** A large put raised `NotSaved` while another thread held the GIL for 90 s. Beside 5,000 threads that waited in `recv`, each call took seconds.

**Cause.** Every waiting or copying thread took the GIL each 100 ms to look for signals, which only the main thread can have.

**Fix.** Only the main thread looks, and no thread does in the middle of a copy.

**Cost.** Ctrl-C during a put's copy is answered when the copy has ended.

**Test.** `test_a_threads_call_goes_on_while_another_thread_holds_the_gil` in `tests/test_interruptions.py`.

**Still open.** A large put on the main thread that has to wait for room still looks. If another thread then holds the GIL for longer than the node's deadline for the put, it raises `NotSaved`. `test_a_put_that_waited_for_room_is_saved_though_another_thread_held_the_gil` is expected to fail.

**Attacked.** A second reader forced the case above, and tried no fix. The node could start the put's deadline at its first bytes.
