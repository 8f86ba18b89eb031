# Bug 3086: 40,000 awaited calls abort or hang the process

**Found by.** A model that tested what it doubted in the design.

**How it shows.** `asyncio.gather` of 40,000 small puts, and then of as many fetches, aborts or hangs the process. 5,000 do no harm.

**Cause.** Each call maps a stack with a guard page, which is two mappings (`crates/client/src/task.rs`), and nothing stops short of `vm.max_map_count`. There the next allocation that needs a mapping fails.

**Fix.** Calls are counted, and one that would leave under an eighth of `vm.max_map_count` raises `Unavailable` before it begins. By default that is at 28,665 calls.

**Cost.** Up to about 4,000 more used to fit. A process that has used that eighth for other things can still run out.

**Test.** `test_40_000_awaited_calls_each_return_or_raise_unavailable`, in `tests/handoffs/test_exchange.py`.
