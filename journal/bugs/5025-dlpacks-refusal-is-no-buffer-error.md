# 5025: DLPack's refusal is no `BufferError`

**How it showed.** The array API has `__dlpack__` raise `BufferError` for data that it can't export, and callers fall back on that. A handle to a masked array or an object raised only `Refused`.

**Fix.** The error is both.

**Test.** `test_dlpack_gives_the_fetched_array` in `tests/fetches/test_slices.py`.
