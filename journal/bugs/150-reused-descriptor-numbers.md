# Bug 150: a worker whose descriptors were closed harmed whatever took their numbers

**How it showed.** A program closed every descriptor above 2, and opened files of its own. Its worker then closed those. If it connected again instead, the first worker took the new socket
for its own, and never noticed that it had lost its node.

**Found by.** A second reader of the fix for bug 32.

**Cause.** The socket and the two eventfds were read, written and closed by number. The store's number was checked, but a later worker's opening of the same store passed the check,
so the first could have shrunk that one's lock.

**Fix.** Every descriptor that a worker keeps is checked before it is used or closed (`shm/descriptors.rs`). An opening of the store or the marks is known by a position of its own.
Eventfds can't be told apart, so they are trusted only while the socket is still ours.

**Cost.** Three calls of `fstat` to wake a sleeping node, and four at each heartbeat. A closed worker keeps its socket's number until it is dropped, as it kept a stand-in before. A worker whose descriptors were closed
leaves its session mapped. A program must still not close our descriptors while another thread is using one.

**Test.** `test_a_worker_leaves_alone_the_files_that_take_its_descriptors_numbers` and `test_a_worker_that_takes_anothers_descriptors_numbers_is_unharmed` in `tests/processes/test_inherited_arrays.py`.

**Attacked.** A second reader gave the numbers to sockets and to eventfds, with and without a fork, and then used and closed the worker. None was closed, but the doorbell was rung on the
program's own eventfd. It too is now trusted only while the socket is ours: `test_a_worker_rings_no_eventfd_that_takes_the_doorbells_number`.
