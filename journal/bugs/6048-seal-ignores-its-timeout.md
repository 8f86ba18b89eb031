# Bug 6048: `seal` ignores its timeout, and blames the backup

**Found by.** A model that tested the stores at their limits.

**How it shows.** On two idle hosts, `seal(timeout=0.05)` of a draft of 3 GiB raises after 0.7 to 1.2 s, and says that no backup confirmed it. The time went on its own copy. A `put` of the same array raises `Timeout` after 0.16 s. Ctrl-C waits as long.

**Cause.** `Window::seal` takes no `Wait`, where a put's `copy_in` looks at the clock between pieces. See `seal_for` in `crates/client/src/put.rs`.

**Not fixed.** It was left for worse bugs, and no fix was tried. A seal that can stop half way must also say what becomes of its draft.

**Test.** `test_a_seal_keeps_to_its_timeout_and_blames_no_backup_for_its_own_copy`, in `tests/puts/test_puts.py`, is expected to fail. It measures time, so it is not strict.
