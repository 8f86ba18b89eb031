# Bug 58: a container did not hold a handle that `__getstate__` pickled

**How it showed.** The container's first fetch worked, and its second raised `HandleExpired`. A published
object and a reusable ticket had the same fault.

**Cause.** The inner `pickle.dumps` made an open ticket, which the first load spent.

**Fix.** While a value, a ticket or a published object is being pickled, a handle in an inner pickle joins the
outer one's handles, and is written as its value's id. A load finds it among those. A message is loaded once,
so it keeps the ticket.

**Cost.** Such an inner pickle can be loaded only while the outer one is. Later or elsewhere it raises
`BadHandle`, where it used to work once.

**Test.** `test_a_handle_in_an_inner_pickle_is_held_for_every_load` in `tests/test_nests.py`.
