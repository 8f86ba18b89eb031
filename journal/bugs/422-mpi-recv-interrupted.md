# Bug 422: a signal while `team.recv` waited lost the message

**How it showed.** A handler raised while a rank waited in `team.recv`. The rank then received days 2 and 3 of three, and the first day's value stayed until its worker closed.

**Found by.** A tester of the clients.

**Cause.** The signal stayed pending in `Mprobe`, and was raised with the message matched and never received. A load that was interrupted, or raised `Unavailable`, threw its ticket away too. And a signal during a long `team.send` was raised from a call that had sent.

**Fix.** `recv` waits by polling, which takes nothing. Matching and receiving are one step, in which Python does not look for signals. A ticket whose load fails for a passing reason stays in the team, for the next `recv` that matches it. Nothing looks for a signal between making a ticket, sending it, and returning.

**Cost.** `Iprobe` does not see a message that the team has kept. `sendrecv` is two calls, and MPI can't take the first back, so one that is interrupted may have sent.

**Test.** `test_a_signal_loses_no_message_and_puts_no_rank_out_of_step` in `tests/languages/test_mpi.py`: `wait`, `load` and `send`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. 3,000 messages arrived once and in order through 3,872 interruptions by a timer. Four threads that shared `team.recv` got each of 2,000 messages once. No value stayed.
