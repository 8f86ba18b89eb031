# Bug 223: a flush confirmed a lost message, because another flush had been told of the loss

**How it showed.** Four threads of one worker each sent to a worker that had just died, and flushed. One flush raised `PeerGone`, naming one receiver, and three returned.

**Found by.** A tester of the clients.

**Cause.** The client remembered one lost receiver, and the first flush to end took it.

**Fix.** A loss fails the flush that finds it, every flush that is then under way, and the next flush of each thread that had a message to that receiver unconfirmed (`session/unflushed.rs`).
The error names the receivers that were missed, up to 16 at a time.

Tasks of one event loop share a thread. So a task whose flush begins after another's has raised is the thread that "flushes again", and is not told a second time.

**Cost.** A send notes its thread. One loss can raise in several threads, once in each.

**Test.** `tests/test_flushing.py`.
