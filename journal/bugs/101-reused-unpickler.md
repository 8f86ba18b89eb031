# Bug 101: an interrupted `Unpickler` makes its earlier loads' tickets again

**How it showed.** One `Unpickler` read 21 records, and the last load was interrupted. The other 20 values stayed after their handles had gone.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A pickle's handles find each other through an object that the unpickler remembers, and it remembers that from one `load` to the next.

**Fix.** Each call of an unpickler has loads of its own, which become final [as that call is seen to return](034-interrupted-calls.md).
An earlier fix waited until the calling line was seen not to be running, and so took a loop for one load.

**Cost.** That of bug 34. Drops and waiting calls no longer look at any stack.

**Test.** `test_an_unpickler_that_is_used_again_takes_back_only_the_load_that_failed` and `test_an_unpickler_in_a_loop_takes_back_only_the_load_that_failed` in `tests/processes/test_interruptions.py`.

**Attacked.** A second reader found that calls of `moorings.aio` did not make such loads final under the earlier fix. So closing the worker that way reopened tickets whose loads had returned, and their values stayed for good. They now do.
`test_closing_with_asyncio_does_not_take_back_what_a_kept_unpickler_gave` failed before.
A tester ran the first case again, and this bug's tests on Python 3.11, 3.12 and 3.13. The other attacks on the tracing are under [bug 34](034-interrupted-calls.md).
