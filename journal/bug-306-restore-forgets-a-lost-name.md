# Bug 306: after a restore, a name whose object was lost is called unknown

**How it showed.** A name's keepers had died, and its `lookup` raised `ValueLost`. The registry was emptied and restored. It then raised `NotFound`, so a program could take a lost checkpoint for a first start.

**Found by.** A tester of the fixes to `moorings restore`.

**Cause.** Only the registry and the keepers of its object know of a name.

**Still open.** No fix has been tried. Every node would have to keep a list of all the names.

**Test.** `test_a_name_whose_object_is_lost_is_still_known_after_a_restore` in `tests/test_restore_races.py` is expected to fail.
