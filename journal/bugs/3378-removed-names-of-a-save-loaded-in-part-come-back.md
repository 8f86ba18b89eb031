# 3378: removed names of a save loaded in part come back

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** With no fault, once a fresh run has saved ocean/ beside a whole save, a job that loads both, removes air/day-10 and saves air/ finds air/day-10 published again by every later load; cf8c3f30 never brought it back. A fix caused it (9ad6e1ac).

**Cause.** `Family::select` no longer marks a save that was loaded in part, so `succession` does not supersede it even under a prefix of which every name was loaded.

**Fix.** A cluster remembers a save that it loaded in part. Its own save supersedes that one under its prefix, but is not its descendant, so it does not remove it (bug 3326).

**Test.** `test_a_name_stays_removed_though_its_save_was_loaded_in_part` in `tests/saves/test_prefixes.py`.
