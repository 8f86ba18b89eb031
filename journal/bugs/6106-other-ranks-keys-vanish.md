# Bug 6106: tiles and values that only other ranks give vanish

**Found by.** A model that tried other systems' public bug reports on Moorings.

**How it showed.** Rank 1 gave `{"ice": {"thickness": Tile}}`, and rank 0 had no ice. Every call returned, and no step had the key.

**Cause.** Other ranks' plain values were dropped unread, and nobody compared their keys with rank 0's.

**Fix.** Rank 0 refuses a step in which another rank gives a value for a key that it lacks. An empty list of its own counts as having the key. Other ranks also look through dicts, lists, tuples, sets and deques for a tile, and refuse a generator, since rank 0 may have that key too.

**Cost.** Other ranks walk their plain containers at each write. A tile inside an object of the program's own class, under a key that rank 0 also gives, is still not seen ([bug 6371](6371-a-tile-inside-another-ranks-object.md)). Pickling on every rank would find it, but would run the program's code and copy its arrays for nothing.

**Tests.** `test_a_key_that_no_reader_would_get_is_refused`, `test_rank_0s_empty_list_stands_for_the_other_ranks_values`, in `tests/streams/test_nothing_is_dropped.py`.
