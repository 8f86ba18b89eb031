# Bug 101: an interrupted `Unpickler` makes its earlier loads' tickets again

**How it showed.** One `Unpickler` read 21 records, and the last load was interrupted. The other 20 values stayed after their handles had gone.

**Cause.** A pickle's handles find each other through an object that the unpickler remembers, and it remembers that from one `load` to the next.

**Fix.** Each load of a handle notes the line that called the unpickler. At the program's next drop or waiting call, the loads of any line that is no longer running become final. So do all of an unpickler's when it is freed.

**Cost.** While a pickle with handles is being read, each drop and waiting call looks at the reader's stack.

**Test.** `test_an_unpickler_that_is_used_again_takes_back_only_the_load_that_failed` in `tests/test_interruptions.py`.

**Still open.** Nothing tells a handle that a `load` has ended. A loop that calls one `Unpickler` from one line, with no drop or waiting call in between, looks like one load. If it is interrupted or killed, all its open tickets are open again, until `cancel` is given the bytes. That errs on the late side. `test_an_unpickler_in_a_loop_takes_back_only_the_load_that_failed` is expected to fail.

**Attacked.** A second reader found that calls of `moorings.aio` did not make such loads final. So closing the worker that way reopened tickets whose loads had returned, and their values stayed for good. They now do.
`test_closing_with_asyncio_does_not_take_back_what_a_kept_unpickler_gave` failed before.
