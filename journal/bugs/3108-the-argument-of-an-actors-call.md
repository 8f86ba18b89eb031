# Bug 3108: Dask frees the argument of an actor's call

**Found by.** A model that tested the connectors.

**How it shows.** After `with worker.put(array) as handle: future = actor.method(handle)`, the future never ends.

**Cause.** The call is pickled later, on the client's event loop, and nothing takes hold of its arguments before that. The pickling then raises `HandleDropped` where no caller sees it.

**Still open.** No fix has been tried. The suggested rule: a handle that a call has accepted is held before that call returns, and until its reader has it or has gone. Where Moorings can't hold it, the call is refused at once. One more patch for each of Dask's paths would not do.

**Test.** `test_the_argument_of_an_actors_call_may_be_dropped_at_once`, in `tests/integrations/test_dask_side_paths.py`, is expected to fail. It holds up the event loop, so the drop always comes first.
