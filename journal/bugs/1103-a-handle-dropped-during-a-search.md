# Bug 1103: an asyncio call raised `HandleDropped` when another task dropped its handle meanwhile

**How it showed.** A `put`, `send`, `dumps` or `publish` was made a task, and a handle in its object was dropped after the task's first step. With much compressed data beside the handle, the call raised `HandleDropped`.

**Found by.** A tester of the fix for [bug 853](853-the-search-stops-the-loop.md).

**Cause.** The call gives up the loop while it searches that data, and takes hold of its handles only afterwards.

**Why it is no bug.** The handle was dropped before the call that uses it had returned. Nothing promises that a call has taken hold by its first step: a `send` that waits for an earlier one has not even pickled its body. The error is the documented one, and the call has had no effect.

**Test.** `test_a_call_whose_handle_is_dropped_during_its_search_raises_and_does_nothing` in `tests/handoffs/test_nests.py`.

**Attacked.** A tester ran the four cases of the test, which passed, and agrees from reading that this is no bug: the handle is dropped before its call has returned, the error is the documented one, and the call does nothing. The new line in docs/asyncio.md weakens no promise.
