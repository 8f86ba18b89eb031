# 4132: a signal in a process's first run becomes a `TypeError`

**Found by** `test_python_ranks_mix_no_steps_and_never_wait_for_good`, in one run of about 30.

**How it showed.** A new rank's first `plan.run` was interrupted by a signal. It raised "TypeError: issubclass() arg 1 must be a class" from NumPy's `finfo`, not the handler's exception. So the rank did not repeat the call.

**Cause.** `plain` in `_global_array.py` asked `numpy.ma` whether the tile is masked, which imports it. NumPy's code that runs in that import can lose a handler's exception.

**Fix.** A plain tile no longer imports `numpy.ma`. If nothing has imported it, no tile is of its type.

**Test.** `tests/processes/test_signals.py` checks that a team's first calls import nothing. It does not send the signal, which must land within microseconds.
