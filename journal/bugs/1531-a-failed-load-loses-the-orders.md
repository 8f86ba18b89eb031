# Bug 1531: a relayed class is another if its first load failed

**How it showed.** A relay's fetch was interrupted after a class had been filled in, and it fetched again. The class had a set that only the sender's order could sort. An instance that the relay sent on was unequal to one that came straight, in 2 runs of 2.

**Found by.** A tester of the fix of [1370](1370-members-that-differ-in-long-tuples.md).

**Cause.** The orders came at the very end of the pickle. The second load found the class, filled nothing in, and so noted none.

**Fix.** The orders of the sets that have been written by then also come with the class's attributes, and are noted as it is filled in.

**Given up.** If the pickle begins with the set itself, the class is filled in before the set's members are there. Their order still comes only at the end.
We wrote and ran a second load that fills the class in again if the first did not reach its end. It wiped out what the program had changed in the class in between, which is worse. So it was not kept.

**Cost.** A new form of the pickle of a class, with about 5 more bytes for each member that is no constant. The pickler's memo is copied once for each class that has such a set.

**Test.** `test_a_relayed_class_is_the_same_though_its_first_load_failed_later_on` in `tests/test_editions.py`. `test_and_so_it_is_if_that_load_began_with_the_set_itself` is expected to fail.

**Attacked.** A tester reran the first case, which passed, and saw the test fail without the fix. Of four other shapes of the interrupted value, three passed. The orders are still lost if the set is written before its class and its members refer to that class (bug 1605).

**Since.** [One copy of a class](../decisions/class-identity.md) says what became of this, and of its tests.
