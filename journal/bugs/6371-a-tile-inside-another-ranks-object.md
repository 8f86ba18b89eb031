# Bug 6371: a tile inside another rank's object vanishes

**Found by.** The model that fixed [bug 6106](6106-other-ranks-keys-vanish.md), which left it.

**How it shows.** Rank 3 gives `{"ice": SimpleNamespace(thickness=Tile(...))}`, and rank 0 gives an `"ice"` that has no tile. Every call returns, and readers get only rank 0's object.

**Cause.** Only rank 0 pickles its other values, which refuses such a tile. The other ranks look through plain containers, but not into objects.

**Not fixed.** Pickling on every rank would run the program's code and copy its arrays at each step. Walking each object's attributes could reach most of the program's memory. Neither has been tried.

**Test.** `test_so_is_another_ranks_tile_inside_an_object`, in `tests/streams/test_nothing_is_dropped.py`, is expected to fail.
