# Bug 97: a plain `pickle.dumps` that fails keeps its values for good

**How it showed.** `pickle.dumps([handle, threading.Lock()])` raised `TypeError`, and the value stayed after its only holder had left.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The handle had already made its open ticket, and a pickler tells it nothing of what happens later.

**Fix.** None. [Loading](034-interrupted-calls.md) now watches for an unpickler that ends with an exception, because a wrong guess there only frees a value late. The same guess for a pickler frees one early: `pickle.dump(obj, pipe)` looks
the same from inside, and may have written the ticket before it fails. [The other options](../decisions/exceptions.md#plain-pickles) share that fault. `worker.dumps` leaves no ticket when it fails, and `moorings cancel` ends one that was left.

**Cost.** None.

**Test.** `test_a_plain_pickle_that_fails_keeps_nothing` in `tests/tickets/test_unfinished_tickets.py` is expected to fail.

**Given up.** Any plain pickling that fails after it has reached a handle.

**Attacked.** A second reader checked the argument, and agrees. `test_what_a_failed_pickler_has_written_is_still_its_readers_to_load_or_cancel` shows a failed pickler whose ticket must stay. Only `pickle.dumps` is sure to have sent nothing, and being written in C,
it leaves no frame by which a handle could know it.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. `--ticket-ttl` bounds it, but there is none by default.

`test_a_plain_pickle_that_fails_keeps_nothing`, in `tests/tickets/test_unfinished_tickets.py`, is expected to fail.

**Given up,** for the reason above. A default deadline would turn this leak into an early free of pickles that are only late.
