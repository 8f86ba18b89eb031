# Bug 3078: a tensor of one element is taken for a position

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** The mask `tensor([False])`, which selects nothing, gave row 0.

**Cause.** PyTorch's `__index__` takes one element of any shape. Masks were known only by `dtype.kind`, which its dtypes lack.

**Fix.** An index with dimensions, or with any library's dtype for masks, raises `BadIndex`.

**Test.** `test_a_tensor_of_one_element_is_a_position_only_where_pytorch_takes_it_for_one`, in `tests/values/tensors.py`.
