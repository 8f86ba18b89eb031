# Bug 310: a task's flush confirmed a lost message, because another task had flushed first

**How it showed.** An asyncio task sent to a worker that had just left. Another task flushed, and got `PeerGone`. The sender's own flush then returned, every time.

**Found by.** A tester of the fix of [bug 223](223-flush-hides-a-loss.md).

**Cause.** That fix knew a sender only by its thread.

**Fix.** A send or a flush of `moorings.aio` also belongs to the task that calls it, even if `gather` or `wait_for` then runs it in another. Each such task is told once (`Caller` in `session/unflushed.rs`).

**Cost.** A send looks up its task. `send` and `flush` return coroutines, as `put` does, and are no longer coroutine functions.

**Test.** `test_a_task_hears_of_its_loss_once_though_another_flushed_first` in `tests/messages/test_messages.py`.

**Attacked.** A tester reran the first case, and cancelled flushes whose answers had come. The next flush was told each time. But a signal could take a loss from a flush, which is [bug 358](358-interrupted-flush-forgets-a-loss.md).
By reading, a task is not told of what a task of its own making sent, if a third has flushed first. The guide promises no more.
