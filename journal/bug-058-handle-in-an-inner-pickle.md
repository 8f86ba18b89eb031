# Bug 58: a container did not hold a handle that `__getstate__` pickled

**How it showed.** The container's first fetch worked, and its second raised `HandleExpired`. A published
object and a reusable ticket had the same fault.

**Cause.** The inner `pickle.dumps` made an open ticket, which the first load spent.

**Fix.** While a value, a ticket or a published object is being pickled, a handle in an inner pickle joins the
outer one's handles, and is written as its value's id. A load finds it among those. A message is loaded once,
so it keeps the ticket.

**Cost.** Each such handle takes a ticket that is made, loaded and cancelled. With that, an inner pickle that is loaded after the outer one works any number of times, but only while
the value is held, as it is by the container.

**Test.** `test_a_handle_in_an_inner_pickle_is_held_for_every_load` in `tests/test_nests.py`.

**Still open.** If `__getstate__` pickles a handle for some other purpose, and keeps that pickle out of its state, it does not hold the value as a plain pickle should. Once the container and
all other holders are gone it raises `HandleExpired`. It can't be told from a pickle that went into the state, compressed. The same goes for a bare `weakref.ref`'s callback that the
collector runs during a put. That is `test_a_pickle_that_is_no_part_of_a_put_keeps_its_own_ticket[__getstate__]`, which is expected to fail.

**Attacked.** A second reader found two faults that the fix had brought. A pickle made by a signal's handler or a finalizer during a put, or later in a copy of its context, was taken for an
inner one, and could never be loaded. Those get their own tickets again, which is that test's other cases. And an object that unpickles its state on first use could not be read at all.

**Checks replaced.** `test_an_inner_pickle_can_be_loaded_late` replaces a test that demanded `BadHandle` there. It keeps the check of messages.
