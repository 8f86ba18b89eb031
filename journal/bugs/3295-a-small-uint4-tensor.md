# Bug 3295: a small `uint4` tensor could not be fetched

**Found by.** The model that fixed bugs 3071 to 3079, by putting unusual arrays and reading them back.

**How it showed.** The fetch raised `NotImplementedError`. No release has this bug.

**Cause.** The fix of [bug 3090](3090-a-fetched-tensor-cannot-grow.md) cloned small tensors, and PyTorch can't copy some dtypes.

**Fix.** The tensor is cloned as integers, and then given its dtype.

**Test.** `test_a_small_tensor_that_pytorch_cannot_copy_is_fetched`, in `tests/values/tensors.py`.
