# Bug 99: a freed value's memory stayed after a fork during `put_async`, or a `close` during `fetch_async`

**How it showed.** A pool that was forked during a `put_async` kept its 200 MB for as long as the pool lasted. A worker that was closed with fetches unanswered kept their room while it had any array.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The node kept all of a worker's pins for each child, and not only its arrays. And the calls that a `close` failed were forgotten, so nobody let go of their late answers.

**Fix.** A `Fork` lists the pins that the program can see. No pin joins those during a fork, and a child can't go on with its parent's put. A call in the background that is failed
is abandoned like any other.

**Cost.** Each fetch takes one more uncontended lock.

**Test.** `test_a_child_keeps_nothing_of_a_call_that_was_under_way` and `test_a_closed_worker_keeps_nothing_of_its_unanswered_fetches` in `tests/processes/test_inherited_arrays.py`.

**Attacked.** [Bug 94's attack](094-a-killed-nodes-memory.md) forked and closed beside `put_async` and `fetch_async`. No child lost an array through the shorter list of pins.
