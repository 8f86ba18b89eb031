# Bug 3752: `moorings check` restarts a node that is still stopping

**Found by.** CI. The fix of bug 3282 caused it.

**How it showed.** Two runs ended with no verdict, since a restarted node could not listen at its address.

**Cause.** The check stops a drained node as it kills another. The stop now waits for its mail to the dead host, and the check took it to be over.

**Fix.** The check kills what is left of a node before it starts the next, as systemd would. No time or judge has changed. Nobody else has read this change.

**Test.** `test_every_promise_holds`, in `tests/judges/test_check.py`, shows it now and then.

A second reader found this slightly looser: a node that never ends after a `stop-node` is now killed in silence. `stop-each` still demands an exit.
