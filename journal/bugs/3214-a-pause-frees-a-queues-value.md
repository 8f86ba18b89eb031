# Bug 3214: a pause of its keepers frees a value whose handle is in a queue

**How it showed.** Both keepers of three values were paused for longer than `--expel-after`. Meanwhile a healthy worker put its handles on a `multiprocessing.Queue`, which raised and printed nothing. Twenty seconds after the keepers had come back, the items still raised `Unavailable`, and two of the values had been freed. The third was kept, out of everyone's reach.

**Found by.** A model that tested the clients and connectors.

**Cause.** `reduce_unsent` gives up at the first error, and sends a stand-in that holds nothing and never loads. [Bug 1421](1421-a-queue-loses-an-item.md) has the producer send that handle again, but nothing tells it to. The last value is probably kept by the copy of the feeder's locals that `f_locals` makes.

**Fix.** Open.

**Test.** `test_an_item_that_is_queued_while_its_keepers_are_paused_can_be_fetched_later` in `tests/integrations/test_queues_in_a_pause.py`, which is expected to fail.
