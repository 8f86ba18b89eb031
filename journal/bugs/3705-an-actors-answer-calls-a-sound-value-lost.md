# Bug 3705: an actor's answer calls a sound value lost

**Found by.** A model that tested the fixes for handles on their way.

**How it showed.** A Dask actor returns an object with several handles, one of whose values is lost. The others then raise `ValueLost` too, though their keepers live. It passes if no value is lost.

**Promise.** `ValueLost` means that every keeper has died, and a lost value fails only its own fetch.

**Cause.** `held_on_the_way` makes one open ticket of all the handles. When that fails, it sends each as a `LostHandle` with that error. No fix caused it: cf8c3f30 does the same.

**Fix.** That of bug 3704: lost values are left out of the answer's ticket.

**Test.** `test_an_actors_answer_gives_a_sound_handle_beside_a_lost_one` in `tests/with_dask/test_failures.py`.
