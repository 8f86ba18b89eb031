# Bug 26: a restore of a sound registry brought back names that had been unpublished

**How it showed.** With no fault, a name was listed again after its `unpublish` had returned, and its lookup raised `Unavailable`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The restore read the record as absent, then heard of the name from a keeper, and swapped from absent after the name had gone again.

**Fix.** It asks the keepers both before and after it reads the records. A record is removed only after its tickets have ended, so one that is absent between two sightings of a ticket was lost.
No other absent record is written.

**Cost.** A restore asks each node twice.

**Test.** `test_restoring_a_sound_registry_brings_back_no_name` in `tests/test_old_registry.py`. It does not force the race, but runs 40 restores beside six publishers.

**Attacked.** A second reader looked for a race that could fail the test on a sound registry, found none, and ran it eight times on loaded cores.
