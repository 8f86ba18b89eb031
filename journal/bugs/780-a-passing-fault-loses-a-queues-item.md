# Bug 780: a passing fault lost a handle in a Dask queue

**How it showed.** A carried handle was put on a `Queue` while no backup could be made, and the `put` returned. Or a task called `get` while its node was away. The item came as a lasting `LostHandle`, and its value was freed.

**Found by.** A tester of the clients.

**Cause.** Dask pickles such an item with the rest of its message, where an error would break the connection. So every error became a `LostHandle`, and the request went on.

**Fix.** The scheduler refuses an item of a queue, a variable or metadata that has such a stand-in for an error that may pass, and the caller gets that error. A reader that finds one in its item has the scheduler put the item back, at the front, and then raises. The scheduler has kept it since [bug 420](420-dask-queue-frees-its-items.md).

**Cost.** Those calls raise where they gave or stored a stand-in. Another reader may meanwhile have got a later item. While a process has such a stand-in, it looks through each item for one.

**Test.** `test_an_item_whose_handle_cannot_be_saved_is_refused` and the next in `tests/with_dask/test_tasks.py`.

**Attacked.** A tester took 150 items from a queue while the reader's node was killed five times: 21 calls raised, every item came once and in order, and nothing stayed. The five new test cases fail on the code before the fix. Reads of a variable, of metadata and of a dataset still returned a stand-in that held nothing, so the value was freed once the item was replaced (bug 891). Full queues and queues of futures were only read.
