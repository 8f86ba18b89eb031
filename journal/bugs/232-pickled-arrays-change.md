# Bug 232: arrays that are pickled lost their byte order or their hard mask

**How it showed.** A big-endian `recarray` was fetched with another dtype than its handle's. A hard mask over objects became soft.

**Found by.** A tester of the clients.

**Cause.** NumPy's own pickle swaps to the native order, and does not record hardness.

**Fix.** A value records both beside NumPy's pickle, and restores them. A message's body still arrives as pickle would give it, as is promised.

**Cost.** One more copy at each fetch of such a subclass.

**Test.** `test_a_pickled_array_keeps_its_byte_order_and_its_hard_mask` in `tests/values/test_numpy.py`.

**Attacked.** A tester reran the first case, and put 112 mixtures of dtype, subclass, hard mask and strides. All came back as they were.
