# Bug 6204: `fetch_async` never carries a small value

**Found by.** A model that read the core's code.

**How it shows.** A worker reads a value of 800 bytes with `fetch_async`, and passes its handle on. `carried` stays false, so the receiver gets `ValueLost` once both keepers have died. After `fetch` or `fetch_many` it would have had the value.

**Cause.** The completion of `fetch_async`, in `crates/client/src/fetch.rs`, opens the value without `carry_if_small`, which `finish_whole` calls.

**Not fixed.** It was left for worse bugs, and no fix was tried. The value still has its two copies.

**Test.** `test_a_small_value_is_carried_after_fetch_async`, in `tests/handoffs/test_carried_values.py`, is expected to fail.
