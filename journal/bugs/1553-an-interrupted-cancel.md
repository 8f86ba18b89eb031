# Bug 1553: a `cancel` that Ctrl-C stops has ended its ticket

**How it showed.** The other hosts were paused, and a signal's handler raised in `worker.cancel`. The reference says that such a call is undone, but the ticket had ended in 8 runs of 8.

**Found by.** A tester of the core suspected it, and a tester of the fix of [bug 1400](1400-a-refused-change-was-made.md) showed it.

**Cause.** The end had gone to the owners, and the call was waiting for their backups.

**Given up.** By argument, as for bug 1400. An owner that has heard may have freed the values, or told a loader that the ticket has expired, and neither can be taken back. An end in two steps would have the same wait in its second. The call could only ignore Ctrl-C until silent hosts answer, which breaks another promise.

**Test.** `test_a_cancel_that_is_interrupted_is_undone` in `tests/names/test_published_under_faults.py` is expected to fail.

**Attacked.** A tester read the argument and found no flaw in it. The test failed as expected in every run beside load.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. The reference now says that it may have happened.

`test_a_cancel_that_is_interrupted_is_undone`, in `tests/processes/test_late_signals.py`, is expected to fail.

**Given up.** The argument above was read again, and holds. Nothing further was tried.
