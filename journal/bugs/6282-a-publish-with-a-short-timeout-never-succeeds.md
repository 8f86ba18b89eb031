# Bug 6282: a `publish` with a short timeout never succeeds

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** Beside a rank that waited for the name before it wrote, `publish(timeout=2)` raised `Timeout` however often it was repeated.

**Cause.** The fix of [bug 6109](6109-a-stopped-job-leaves-a-gap.md) counted its 5 s from the start of each call.

**Fix.** They count from the first `publish` that waited for those steps. Counting from the `write` would have let a late checkpoint pass a slow rank with no wait at all.

**Cost.** A single `publish` with a timeout under 5 s still raises beside a rank that never writes.

**Test.** `test_publish_waits_for_a_late_rank_and_then_goes_on_with_one_warning`, in `tests/streams/test_publishing_after_steps.py`.
