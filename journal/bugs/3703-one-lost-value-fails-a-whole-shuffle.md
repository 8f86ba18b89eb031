# Bug 3703: one lost value fails a whole shuffle

**Found by.** A model that tested the fixes for handles on their way.

**How it showed.** One handle in a Dask array has lost its value. A peer-to-peer rechunk of that array then fails whole, though no task reads that value. It passes if no value is lost.

**Promise.** A lost value fails only its own fetch.

**Cause.** `_shuffles.load` lets `ValueLost` out. Dask used to give a `LostHandle`, which a shuffle passed along. So the fix of bug 3546 caused this case: cf8c3f30 passes.

**Fix.** A shuffle loads a lost value's handle as the rest of the adapter does. Only its fetch raises.

**Test.** `test_a_rechunk_moves_sound_handles_beside_a_lost_one` in `tests/with_dask/test_shuffles.py`.
