# Bug 3090: a fetched model fails when it resizes a buffer

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** PyTorch's per-channel observers raised in a fetched model's first forward pass.

**Cause.** A tensor can grow only in memory that PyTorch allocated, and a fetched one lies in the store's.

**Fix.** In part. A tensor of up to 16 KiB is copied into PyTorch's memory, which costs that copy. The first form of this caused [bug 3295](3295-a-small-uint4-tensor.md).

**Still open** for larger tensors. The guide promises that they are not copied, and no way was found to let borrowed memory grow.

**Test.** `test_a_fetched_model_can_resize_its_small_buffers`, in `tests/values/tensors.py`. Beside it, `test_a_large_fetched_tensor_can_grow` is expected to fail.

**Given up.** Only a copy can grow, and the guide promises that a large tensor is not copied. It is PyTorch's clear error, and `clone` avoids it.
