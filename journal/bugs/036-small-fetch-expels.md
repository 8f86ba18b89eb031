# Bug 36: fetching a small value on a full host expelled the worker

**How it showed.** A full host had been named to repair a group. A worker there fetched one of its small values, was expelled for "garbage", and lost all that it held.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A repair gives up a fetched copy that is beyond the capacity, and pulls it again. It did so between the fetch's answer and the worker's `Carry`, which then named bytes that the node lacked.

**Fix.** A copy within the carry limit is treated as one that is carried already, and stays.

The other ways to `Misuse` were read for an honest worker that could reach them. Saving a carried value again did, if its copy had been spilled and was then
found damaged; that now raises `Unavailable`. Bugs 33 and 37 are two more. The last was this: with different `--carry-limit`s on different hosts, a value that one host
would carry can be spilled by its keepers. If every keeper's copy is then found damaged in the instant between a newcomer's fetch and its `Carry`, that copy was discarded too. Now one rule, `may_be_carried`, keeps it in both places.

**Cost.** Small values that are fetched during their repair are kept even beyond `--memory`, in the room for fetches, as carried ones were.

**Test.** `test_a_worker_may_fetch_a_small_value_that_its_full_host_is_to_repair` fails on the old code. `a_fetched_copy_that_may_be_carried_stays…` has the rule alone.

**Attacked.** A second reader forced that last race in `a_fetched_copy_that_may_be_carried_stays_though_its_keepers_lose_theirs`, which failed, and mended it. On real processes a worker fetched 24 MB of
small values on an 8 MB host that was to repair them. It was not expelled. It held them all, so its fetches timed out once the room for fetches was full, at 10 MB.
