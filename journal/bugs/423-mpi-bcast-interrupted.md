# Bug 423: a signal in `team.bcast` put a rank out of step, and the job hung

**How it showed.** A handler raised on a rank that was waiting for the root. Its next `bcast` read the last one's ticket as a length, and other ranks waited for ever.

**Found by.** A tester of the clients.

**Cause.** `bcast` is two broadcasts, and the signal was raised between them. In every collective, a signal after the exchange threw the tickets away, which then held their values. One in `connect` left the worker open.

**Fix.** All of a collective's MPI calls are one step, in which Python does not look for signals. If anything is raised after it, a thread declines all the tickets that came, and tries again while their keepers are away. `connect` closes its worker.

A signal at the very start was still raised before the rank had taken part (bug 563), because Python looks for signals as it enters a function. So each collective, and `connect`, now has a native entry. If its Python is interrupted before the MPI calls, it is called again, and raises that interruption where a failure still takes part. At first a `RecursionError` passed for an interruption, and was tried again for ever. That and `MemoryError` are now raised at once.

**Cost.** A thread for each collective that fails. Each collective reads the signals' handlers first, which takes a few microseconds. A rank that is interrupted at the start waits for the others before it raises.

**Test.** `test_a_signal_loses_no_message_and_puts_no_rank_out_of_step` in `tests/languages/test_mpi.py`: `collectives`, `connect` and `anywhere`. For bug 563 also `test_a_signal_at_the_start_of_a_collective_puts_no_rank_out_of_step` and `test_a_collective_at_the_limit_of_recursion_raises`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. Two signals during each of the four collectives left the ranks in step, and no value behind. But of 1,672 signals in a broadcast's first 100 µs, 241 were raised before the rank had taken part, which the guide denied and a program can't tell: bug 563.

**Attacked again.** A tester of the native entry reran the scripts of bugs 423 and 563, which pass, and saw two of its tests fail without it; the test of recursion was only seen to pass. Each of two ranks had an alarm in the first 40 µs of 12,705 collectives of the four kinds, a third of them repeating, and no rank fell out of step, swallowed an exception or left a value. But `moorings.mpi.connect` could no longer be pickled (bug 852).
