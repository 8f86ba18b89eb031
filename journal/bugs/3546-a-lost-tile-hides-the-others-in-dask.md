# Bug 3546: one lost tile makes the others unreadable, once Dask has passed the array on

**Found by.** A model that tested the clients and connectors.

**How it showed.** A global array whose first tile is lost comes out of Dask. Reading any sound tile then raises `ValueLost`, and so does `to_dask` if any tile is lost. Their handles in `tiles` still work. It passes if the lost tile is listed second.

**Promise.** A lost value fails only its own fetch, and a read moves only the elements that it selects. So it is after a ticket, a message or a lookup.

**Cause.** Dask gives a `LostHandle` for the lost tile, which has no `_meta`, `id` or `hosts`. `GlobalArray.dtype` asks the first handle, and `_chunks.to_dask` asks them all.

**Fix.** Dask gives a real handle for a lost value, as a plain pickle does. Only its fetch raises.

**Test.** `test_a_sound_tile_can_be_read_beside_a_lost_one_from_dask` in `tests/with_dask/test_failures.py`.
