# Bug 3089: a tensor with an attribute has no shape

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** The handle of a `Parameter` with an attribute had no `shape` or `dtype`, and gave no parts.

**Cause.** Its shape was taken by DLPack, which refuses a tensor that requires a gradient.

**Fix.** The tensor itself is asked.

**Test.** `test_a_parameter_with_an_attribute_has_a_shape_and_parts`, in `tests/values/tensors.py`.
