# Bug 111: the benchmark's memory gate blamed the store for a late worker

**How it showed.** The hour at full load missed its gate. In a small copy of that run, a worker still held each of the 20 values that were blamed.

**Found by.** One of the reviews of f7ed91f.

**Cause.** `counts` timed a value from its *planned* last drop, and workers that fall behind drop later.

**Fix.** Each holder of a followed value reports when it really lets go, and the value is timed from the last of those, on whichever machine. The native workers do the same.

**Cost.** One more byte in each of the load's messages, and more calls of `moorings why` where a value's holders drop at different times.

**Test.** `test_the_gate_times_a_value_from_its_real_last_drop_when_a_worker_is_late` in `tests/project/test_bench.py`.

**Checks replaced.** The limit is still 15 s, and a value that can't be followed still fails the gate.

**Attacked.** A second reader read the change and ran its test. The limit is the same. A value that some holder never lets go of is still followed from the others' drops, and fails the gate.

**That cost was larger than we guessed.** Each of a followed value's 100 holders started a thread that asked `why`, and each `why` calls every host. On a full machine the questions overlapped, and showed as CPU of the busiest node. Now a value has one follower, with one question in flight. A later drop restarts its clock and wakes it. The load, the gaps between questions and the gate are the same. `test_a_value_with_many_holders_is_asked_about_one_question_at_a_time` fails without it.
