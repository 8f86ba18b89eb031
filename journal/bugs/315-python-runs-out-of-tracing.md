# Bug 315: on Python 3.13, a process could load only eight million plain pickles

**How it showed.** The 8,388,608th `pickle.loads` of a handle raised `OverflowError: events set too many times`, and so did every later one. To save time, all but the last had a damaged ticket.

**Found by.** A tester of the fix of [bug 34](034-interrupted-calls.md), which brought it.

**Cause.** Each load turns tracing on and off, and Python 3.13 counts those changes in 24 bits.

**Fix.** On 3.13 and later, tracing is turned off 8,000,000 times. After that, a thread that loads such a pickle stays traced.

**Cost.** From then on, Python code in that process runs more slowly. `worker.loads` and messages trace nothing. Other code in the process has about 388,000 turns left to it.

**Test.** `test_a_process_can_load_any_number_of_plain_pickles` in `tests/processes/test_interruptions.py`. It takes two minutes, and is skipped before Python 3.13.

**Attacked.** A tester ran the first case again on Python 3.13.0, where it now passes, and only read what happens after the limit.
