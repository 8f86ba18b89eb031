# Bug 1604: on a Dask worker, an enumeration that uses a big-endian masked array is two

**How it showed.** As [bug 1534](1534-an-enumeration-with-a-masked-array-is-two.md), with the dtype `>f4`, which classic NetCDF has. In a task, a member that was fetched was unequal to the same member as an argument.

**Found by.** A tester of that fix.

**Cause.** NumPy's pickle swaps a masked array to the machine's byte order, so Dask's copy of a class has another digest.

**Still open.** A digest that ignores the byte order was run. It mends this, but two editions that differ only in that order then arrive as one, and the second has the first's dtype. We did not keep it.
Untried: to send two digests, and use the loose one only for cloudpickle's copies.

Convert the array to the machine's byte order, or put the class in a module.

**Test.** In `tests/test_editions.py`, `test_cloudpickles_copy_serves_though_it_has_a_big_endian_masked_array` is expected to fail. `test_another_byte_order_makes_another_edition` is what the attempt failed.

**Since.** [One copy of a class](../decisions/class-identity.md) says what became of this, and of its tests.
