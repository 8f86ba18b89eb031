# Bug 3108: Dask frees the argument of an actor's call

**Found by.** A model that tested the connectors.

**How it shows.** After `with worker.put(array) as handle: future = actor.method(handle)`, the future never ends.

**Cause.** The call is pickled later, on the client's event loop, and nothing takes hold of its arguments before that. The pickling then raises `HandleDropped` where no caller sees it.

**Fix.** By [the rule for what Dask keeps](../decisions/what-dask-keeps.md): the call takes hold of its handles before it returns, and its later pickle is made from those. If that pickle fails, the future raises the reason.

**Test.** `test_the_argument_of_an_actors_call_may_be_dropped_at_once` and the one after it, in `tests/with_dask/test_side_paths.py`.
