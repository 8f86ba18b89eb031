# 5002: a `memoryview` of numbers comes back as bytes

**Found by** a model that tried other systems' bug reports.

**How it showed.** Element 1 of a view of `[1.5, 2.5]` was fetched as 0, alone or in a list.

**Cause.** `pack` cast every view to bytes. Inside an object pickle refused it, and cloudpickle then made bytes of it.

**Fix.** A view that is not a row of bytes is stored as NumPy's array of it, or refused if NumPy can't read its format. See [buffers](../decisions/lazy-objects.md#buffers).
A `PickleBuffer` that is put alone is treated alike. Inside an object it is pickle's own mark for raw bytes, and stays so.

**Test.** `test_any_other_buffer_keeps_its_format_and_shape` in `tests/values/test_values.py`.
