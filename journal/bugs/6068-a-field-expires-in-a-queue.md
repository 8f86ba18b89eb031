# Bug 6068: a step's field expires in a pool's queue

**Found by.** A model that tested the clients.

**How it shows.** A reader submits each field to an executor inside `with item`. Once the children are a few tasks behind, every later task fails with `HandleExpired`, and the cursor has done those steps.

**Cause.** A field has no handles until it is pickled, and a pool pickles later, on its own thread. Spares were made only for a dropped `Handle`.

**Fix.** Before a loan ends, the fields that wait in any queue take their handles. That is at `done`, `give_back`, a field's `drop`, and the close of a reader or a worker. From there the rules for handles apply.

Taking the handles of all of a step's fields whenever some queue has items would need no search. But a reader of one tile would then hold every rank's value, so we search.

**Cost.** While a queue of the process has items, each `done` of a team's step searches them. Taking the handles blocks an event loop, as sending a field does ([bug 6076](../../docs/reference/known-issues.md)).

**Test.** `test_a_field_of_a_step_in_a_stalled_queue_outlasts_its_loan`, in `tests/pools/test_queues.py`.
