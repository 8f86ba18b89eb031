# Bug 3074: a negated view loses its sign

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** `np.asarray(handle)` of `nn.Buffer(z.conj().imag)` had every sign wrong.

**Cause.** A pickled tensor keeps its negation as a flag. It was read by DLPack, which drops that.

**Fix.** By [one conversion](../decisions/one-conversion.md), it is read as a put reads a plain tensor, which resolves the flag.

**Test.** `test_a_negated_view_that_is_more_than_its_elements_keeps_its_sign`, in `tests/values/tensors.py`.
