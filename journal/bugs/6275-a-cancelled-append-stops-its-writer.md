# Bug 6275: a cancelled append with a used step stops its writer for good

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** Two appends with one step overlapped, and the second was cancelled. Every later call of that writer was refused.

**Cause.** An append whose caller has gone stays in line when it fails, and the fix of [bug 6104](6104-another-item-with-the-same-step.md) added a refusal that no retry can pass.

**Fix.** That refusal is raised once, by the next call, and the append is given up.

**Test.** `test_a_cancelled_append_whose_step_is_taken_is_refused_once`, in `tests/streams/test_nothing_is_dropped.py`.
