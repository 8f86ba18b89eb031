# Bug 1554: a take-over that Ctrl-C stops can leave the name with nobody

**How it showed.** The other hosts were paused during `connect(replace=True)`, and a signal's handler raised. In 5 of 13 such calls the live holder lost its name, and its `publish` was refused.

**Found by.** A tester of the core suspected it, and a tester of the fix of [bug 1400](1400-a-refused-change-was-made.md) showed it.

**Cause.** A name is given back only until the take-over has been announced to the other hosts, and the call then waits for their answers, and for the registry.

**Given up.** By argument, as for bug 1400. A host that has not answered may already have told the holder that it was replaced, which is final. So the name can't go back, and the call could only ignore Ctrl-C until silent hosts answer. Take the name over again.

**Test.** `test_a_take_over_that_is_interrupted_once_announced_is_undone` in `tests/names/test_workers_under_faults.py` is expected to fail.

**Attacked.** A tester read the argument and found no flaw in it. The test failed as expected in every run beside load.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. The reference now says that it may have happened.

`test_a_take_over_that_is_interrupted_is_undone`, in `tests/processes/test_late_signals.py`, is expected to fail. It pauses the log under a loop of such calls, since only a call's last step shows it.

**Given up.** The argument above was read again, and holds. Nothing further was tried.
