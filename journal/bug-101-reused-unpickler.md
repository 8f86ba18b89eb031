# Bug 101: an interrupted `Unpickler` makes its earlier loads' tickets again

**How it showed.** One `Unpickler` read 21 records, and the last load was interrupted. The other 20 values stayed after their handles had gone.

**Cause.** A pickle's handles find each other through an object that the unpickler remembers, and it remembers that from one `load` to the next.

**Fix.** Each load of a handle notes the line that called the unpickler. At the program's next drop or waiting call, the loads of any line that is no longer running become final. So do all of an unpickler's when it is freed.

**Cost.** While a pickle with handles is being read, each drop and waiting call looks at the reader's stack.

**Test.** `test_an_unpickler_that_is_used_again_takes_back_only_the_load_that_failed` in `tests/test_interruptions.py`.

**What remains.** Nothing tells a handle that a `load` has ended. A loop that calls one `Unpickler` from one line, with no drop or waiting call in between, looks like one load. If it is interrupted or killed, all its open tickets are open again, until `cancel` is given the bytes. That errs on the late side.
