# Bug 223: a flush confirmed a lost message, because another flush had been told of the loss

**How it showed.** Four threads of one worker each sent to a worker that had just died, and flushed. One flush raised `PeerGone`, naming one receiver, and three returned.

**Found by.** A tester of the clients.

**Cause.** The client remembered one lost receiver, and the first flush to end took it.

**Fix.** A loss fails the flush that finds it, every flush that is then under way, and the next flush of each thread that had a message to that receiver unconfirmed (`session/unflushed.rs`).
The error names the receivers that were missed, up to 16 at a time.

[So it is for asyncio tasks](310-a-task-is-not-told-of-its-loss.md). Any other later flush counts as flushing again, so whoever must know of a loss should flush where it sent.

**Cost.** A send notes its thread. One loss can raise in several threads, once in each.

**Test.** `tests/messages/test_messages.py`.

**Attacked.** A tester repeated the first case, and all twelve flushes raised. With tasks in place of threads, a flush still confirmed a lost message: [bug 310](310-a-task-is-not-told-of-its-loss.md). Flushes that time out, or overlap a send, were only read.
