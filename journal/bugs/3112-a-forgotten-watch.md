# Bug 3112: each `watch` keeps 2 KB until its peer goes

**Found by.** A model that tested an ensemble, by the guide.

**How it shows.** At each step a coordinator asks `worker.watch(member).done()`, and forgets the future. With 1,000 members and a step a second, that would be 7 GB an hour.

**Cause.** Every call adds a completion that holds its future until the peer goes (`crates/client/src/session/background.rs`). The future is marked as running, so `cancel` does nothing.

**Fix.** All the futures for one peer share one native watch, which refers to them weakly. One that has a callback is kept until it is done or cancelled, and `cancel` now works.

**Test.** `test_watches_that_are_cancelled_and_forgotten_do_not_pile_up`, in `tests/handoffs/test_exchange.py`, and `tests/names/test_workers.py`.
