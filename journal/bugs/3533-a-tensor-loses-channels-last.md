# Bug 3533: a tensor loses `channels_last`, and a fused optimizer then trains wrongly

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a tensor in `channels_last` is fetched in C order. A fused Adam that is restored from such a checkpoint pairs the wrong elements, and trains differently, with no error. It passes if the model has the default memory format.

**Promise.** A tensor comes back as its type, and the guide lists what it loses, but not this. Its elements are right. `pickle` keeps its strides.

**Cause.** `pack_foreign` and `reduce_array` store every array in C or Fortran order, and nothing records another order of its axes. PyTorch's fused kernels walk a parameter and its state in memory order, and don't compare their strides.

**Fix.** A dense tensor's mark has the order of its axes, if that is neither C's nor Fortran's. Its elements are still stored in C order, for other readers, and a fetch lays them out again.

**Cost.** Each fetch of such a tensor copies it. One that an earlier release saved has no such mark.

**Test.** `test_training_goes_on_unchanged_from_a_checkpoint_in_channels_last` in `tests/values/test_libraries.py`.
