# Bug 102: with a long `--expel-after`, a fetch that timed out kept its room for minutes

**How it showed.** With `--expel-after 7200`, 100 MB were still there 30 s after the last drop.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A worker that is computing lets go of late answers only at its heartbeat, which was every sixtieth of `--expel-after`.

**Fix.** The heartbeat is at most 500 ms, which it is by default.

**Cost.** None.

**Test.** `test_a_late_answer_is_let_go_of_in_time_however_long_expulsion_takes` in `tests/handoffs/test_memory_after_faults.py`.

**Attacked.** A second reader only ran its test, on busy cores.
