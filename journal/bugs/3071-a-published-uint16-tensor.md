# Bug 3071: a published `uint16` tensor can never be looked up

**Found by.** A model that tested the connectors.

**How it showed.** `publish` confirmed an object with a small `uint16` tensor in it, and freed the old one. Every lookup then failed. A message with one was discarded.

**Cause.** PyTorch pickles the memory of its newer dtypes as an `UntypedStorage`, and can't load that pickle.

**Fix.** Bodies and values pickle an `UntypedStorage` as a typed storage of bytes, which is what PyTorch's own rebuilding expects. Taking a body's tensors apart, as a value's are, was not tried: it would move them off their device, and leave subclasses broken.

**Test.** `test_a_tensor_of_a_newer_dtype_can_be_in_a_body`, in `tests/values/tensors.py`.
