# Bug 6471: a bound worker gives its turn to a busy thread

**Found by.** A model that tested [the yield of bound ranks](../decisions/stepping-ranks.md). That change caused it, and it was never released.

**How it shows.** Only as time. A worker is bound to one core, on which a thread or a process computes. A local fetch every 0.1 s took 5 to 8 ms in place of 0.4. With each fetch in a new thread, it made 241 in the time of 5,926.

**Cause.** Yields were limited to a tenth of the time, which bounds their total and not a call. So an occasional call always gave a whole turn away. And each thread had a tenth of its own.

**Fix.** The process has one account. Two yields in a row that each last 2 ms mean that something computes on the core, and it then does not yield for 5 s. So such a worker still loses a turn every 5 s.

**Test.** `occasional_calls_seldom_give_a_turn_to_a_thread_that_computes`, in `crates/client/src/session/give_way.rs`.
