# Bug 3083: a child that is forked beside the first put of an array hangs

**Found by.** A model that tested the Python client.

**How it shows.** The child connects, and its `put` or `fetch` of an array never returns, whatever its `timeout`.

**Cause.** `crates/python/src/numeric.rs` uses PyO3's `intern!` and `PyOnceLock`, which give up the GIL while they are marked as being filled.

**Still open.** No fix has been tried. The suggested rule: one part owns forks and signals, and nothing that a child needs is set up lazily or waits for a thread.

**Test.** `test_a_child_that_is_forked_beside_the_first_put_of_an_array_can_put_one`, in `tests/api/test_forks_during_calls.py`, is expected to fail. It tries the race for 10 s, and is not strict.
