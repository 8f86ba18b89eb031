# Bug 3083: a child that is forked beside the first put of an array hangs

**Found by.** A model that tested the Python client.

**How it shows.** The child connects, and its `put` or `fetch` of an array never returns, whatever its `timeout`.

**Cause.** `crates/python/src/numeric.rs` uses PyO3's `intern!` and `PyOnceLock`, which give up the GIL while they are marked as being filled.

**Fix.** It uses the cells of `forks.rs`, which nobody waits for. The crate's `clippy.toml` now forbids PyO3's, and that found them in the first send of a class's instance too. See [forks](../decisions/a-child-waits-for-no-thread.md).

**Test.** `test_a_child_that_is_forked_beside_the_first_put_of_an_array_can_put_one`, in `tests/processes/test_forks_and_exits.py`.
