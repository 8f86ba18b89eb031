# 3722: a fork beside a lookups import hangs

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** A process forks while another thread's `lookup` imports the module of a dataclass. The child hangs when it looks up one too.

No fix caused it: cf8c3f30 has it too. It is a gap in the fix of bug 3085.

**Cause.** `_imported_for_a_value` in _forks.py knows an import only by a frame of `_foreign` or `_pickling`. A plain body's class is imported with neither.

**Fix.** A plain body's class is imported through `_pickling.load_name`, so the fork waits for it.

**Test.** `test_a_child_that_is_forked_beside_a_lookup_can_look_up` in `tests/processes/test_forks_and_exits.py`.
