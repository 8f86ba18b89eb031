# Bug 3024: a checkpoint needed room for three saves

**Found by.** A model that tested the operator's tools.

**How it showed.** With room for 2.5 saves the third job lost its work. A full disk passed the check at the start.

**Cause.** The grandparent was removed only after the commit. The check wrote no byte.

**Fix.** The grandparent goes before the write. The check compares the free room with the save that was loaded, and writes 8 KiB. It can't know the size of a first save, or how near a quota is.

**Test.** `test_room_for_two_saves_is_enough_and_less_fails_at_the_start`, in `tests/saves/test_checkpoints.py`.
