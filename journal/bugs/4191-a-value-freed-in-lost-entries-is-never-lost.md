# 4191: a value that was freed in lost entries is never called lost

**Found by** a model that tested the fix of [bug 4173](4173-a-value-that-a-reserve-lacks-is-never-lost.md). This is the same without a reserve, and that fix did not cause it.

**How it shows.** A host is cut off and expelled, so a value that one of its workers holds is freed. A recovery on that host loses those entries, and the keepers go back. No host need die.
Each fetch of the held value then waits for 45 s, and raises `Unavailable`, which says to try again. `status` counts nothing as lost, though `dumps` raises `ValueLost`.
It takes another value in the group, or that would be retired.

**Promise broken.** A value that is gone for good raises `ValueLost`, so that a program knows to compute it again.

**Cause.** An owner answers `IsLost`, in `crates/protocol/src/keeping/mod.rs`, for a value that it has no record of only if a reserve has taken the group over. A keeper that went back has the same gaps.

**Open.** No fix has been tried. A group might be marked too when a keeper of it joins after going back.

**Test.** `test_a_fetch_of_such_a_value_ends` in `tests/faults/test_values_freed_in_lost_entries.py` is expected to fail.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `the_others_run_on_and_change_names`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged. Once it is restarted, a handle that is still held raises `ValueLost`, and nothing stays stored.
