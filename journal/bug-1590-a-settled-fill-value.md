# Bug 1590: two editions that differ in a settled fill value count as one

**How it showed.** A class used a masked array of integers. It was sent, the array's `fill_value` was read, and it was sent again. At the sender `(depth / 2).filled()` had 1e20 in its gaps before, and 999999 afterwards. The receiver had one class for both, and gave 1e20 for both.

**Found by.** A test of the fix of [1533](bug-1533-a-class-with-a-masked-array-is-another.md), which caused it.

**Cause.** That digest has the fill value in effect and the whole mask. But NumPy passes on only a settled fill value to a result of another dtype. Likewise `.mask` is a scalar for `nomask`, and an array otherwise.

**Still open.** The exact digest was run, with copies that keep both things. It mends this, but brings back [1534](bug-1534-an-enumeration-with-a-masked-array-is-two.md), and makes two classes of one whose array was only read. NumPy's pickle makes the same copy of both editions, so no comparison can accept Dask's copy for one alone.
Untried: to send both digests, and use the loose one only for cloudpickle's copies.

Give such an array a `fill_value` and a full mask.

**Test.** `test_a_fill_value_that_numpy_has_settled_makes_another_edition` in `tests/test_editions.py` is expected to fail.
