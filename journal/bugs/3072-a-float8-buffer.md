# Bug 3072: a `float8` buffer is put, and can never be fetched

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** A model with an 8-bit `nn.Buffer` was confirmed, and every fetch of it raised.

**Cause.** A tensor with an attribute goes by PyTorch's pickle, which has the fault of [bug 3071](3071-a-published-uint16-tensor.md).

**Fix.** That of bug 3071.

**Test.** `test_a_tensor_of_a_newer_dtype_can_be_more_than_its_elements`, in `tests/values/tensors.py`.
