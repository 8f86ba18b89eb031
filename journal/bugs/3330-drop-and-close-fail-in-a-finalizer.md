# 3330: drop and close fail in a finalizer

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** With no fault and no queue, a process's first drop() or close() raises ImportError in a __del__ at exit, so the rest of that __del__ is skipped; cf8c3f30 ran it. A fix caused it (fbcf5dcd).

**Cause.** `mind_queues` in `crates/python/src/exit.rs` imports `sys`, and perhaps `moorings._queues`, at its first call. An interpreter that is ending imports nothing.

**Fix.** The package imports `_queues`, and the extension finds `sys.modules`, as they are loaded. A drop imports nothing.

**Test.** `test_a_finalizer_can_drop_and_close_at_exit` in `tests/handoffs/test_exchange.py`.
