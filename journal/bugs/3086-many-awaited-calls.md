# Bug 3086: 40,000 awaited calls abort or hang the process

**Found by.** A model that tested what it doubted in the design.

**How it shows.** `asyncio.gather` of 40,000 small puts, and then of as many fetches, aborts or hangs the process. 5,000 do no harm.

**Cause.** Each call maps a stack with a guard page, which is two mappings (`crates/client/src/task.rs`), and nothing stops short of `vm.max_map_count`. There the next allocation that needs a mapping fails.

**Still open.** It is untried to refuse calls while mappings are still left.

**Test.** `test_40_000_awaited_calls_each_return_or_raise_unavailable`, in `tests/api/test_many_calls.py`, is expected to fail. It needs Linux's default limit on mappings, and on two busy cores it passed once, so it is not strict.
