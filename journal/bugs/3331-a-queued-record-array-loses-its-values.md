# 3331: a queued record array loses its values

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With no fault, handles in a recarray, a masked array or one record are still freed by a drop or close after queue.put, and the consumer gets HandleDropped. cf8c3f30 has it too (a gap in the fix of 3102).

**Cause.** `_waiting_handles` in `python/moorings/_queues.py` looks inside an array only if its type is exactly `ndarray`.

**Fix.** The search opens every subclass of `ndarray`, and single records.

**Test.** `test_a_queue_holds_the_handles_in_a_record_array` in `tests/pools/test_queues.py`.
