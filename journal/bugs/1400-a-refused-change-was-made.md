# Bug 1400: a `publish` or `unpublish` that raised `Refused` or `KeyboardInterrupt` had changed the name

**How it showed.** Another thread closed the worker during the call. Of 22 publishes that raised `Refused`, which means that nothing has changed, 11 had taken effect. So had 8 of 19 that Ctrl-C had stopped.

**Found by.** A tester of the core.

**Cause.** The call stopped waiting without its node's verdict, and the node can give up only a commit that it has not sent.

**Fix.** A change that has gone to the node, and whose worker is then closed, raises `Unavailable`, after which the name may mean either object. One that had not gone still raises `Refused`.

**Given up.** The interruption, for which no fix is possible. Once the commit is on its way to a registry that is slow to answer, nobody can tell whether it was made, and it can't be taken back, since readers may have seen it.
The call could only ignore Ctrl-C until the registry answers, or raise another error in the handler's place. Either breaks the promise that a call which waits answers Ctrl-C. Treat it like `Timeout`: look the name up, or publish again.

**Cost.** `Unavailable` where there was `Refused`, also if the change had not been made.

**Test.** `test_a_change_whose_worker_is_closed_does_not_say_that_it_was_refused` in `tests/names/test_published_under_faults.py`. `test_a_change_that_is_interrupted_after_its_commit_is_undone` is expected to fail.

**Attacked.** A tester reran the first script and closed an asyncio worker during 100 more changes, and no call that raised `Refused` had changed the name. The new test passed three times and fails on the older code; C and Fortran were not tried. The tester agrees that an interrupted change can't be undone, and found the same of `cancel` and `connect(replace=True)` (bugs 1553 and 1554).

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. The reference now says that such a change may have happened.

`test_a_publish_that_is_interrupted_is_undone`, in `tests/processes/test_late_signals.py`, is expected to fail. It pauses the log under a loop of such calls, since only a call's last step shows it.

**Given up.** The argument above was read again, and holds. Nothing further was tried.
