# Bug 3043: a save never catches up with names that are being replaced

**Found by.** A model that tested the operator's tools.

**How it shows.** 160 names of 256 KiB are published again every 2 s, and the link to the host that saves takes 10 s for them all. Nothing is saved.

**Cause.** The save takes hold of each object only when its turn to be fetched comes, 16 at a time, and old editions linger for 4 s at most. So the last are always gone, and by then every name must be read again.

**Fix.** A save first holds every object, and all that it lists, for which it fetches only the object's first 4 KiB. It fetches the rest once all are held.

**Test.** `test_a_save_ends_though_the_names_change_faster_than_it_reads_them`, in `tests/saves/test_saves.py`.
