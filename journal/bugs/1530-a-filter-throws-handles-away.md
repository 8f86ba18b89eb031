# Bug 1530: `handles[:] = filter(None, handles)` threw handles away

**How it showed.** Each handle whose value was zero or empty left the list, with no error, and a handle to an ordinary array raised `Refused`.

**Found by.** A tester of the second attempt at [bug 856](856-a-handle-to-a-numpy-scalar-is-true.md), which caused it. It was never released.

**Cause.** That attempt took any `bool` during an assignment to a slice for NumPy's. A list runs its iterator in that instruction, and the frame does not show which container is being assigned to.

**Fix.** The attempt was undone.

**Cost.** Bug 856 is back.

**Test.** `test_a_list_keeps_its_handles_when_its_empty_places_are_filtered_out` in `tests/values/test_numpy.py`.

**Attacked.** A tester reran the first script, which passed, as did the new test. The undoing was read, and not otherwise attacked.
