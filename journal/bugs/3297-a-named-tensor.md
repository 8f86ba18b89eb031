# Bug 3297: a named tensor loses its names

**Found by.** A model that tested values, as a lead. The model that fixed it showed it.

**How it showed.** It was fetched with no names.

**Cause.** Only its elements, dtype and two traits were kept.

**Fix.** The names are traits too, and a part keeps those of its axes. PyTorch's pickle refuses a named tensor, so it could not be left to that.

**Test.** `test_a_named_tensor_and_its_parts_keep_their_names`, in `tests/values/tensors.py`.
