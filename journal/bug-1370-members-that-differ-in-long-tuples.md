# Bug 1370: a relayed class is another if its set's members differ only in long tuples

**How it showed.** A script's dataclass had a set of stencils, each with a tuple of 27 weights. Of two equal instances, one came straight and one by a third process. They were of two classes, and unequal, in 3 runs of 3. With 9 weights they were equal.

**Found by.** A tester of the fix of [1240](bug-1240-a-set-that-its-members-know.md).

**Cause.** Since that fix, the key that sorts a set for the digest leaves out containers of over 16 elements. So these members tie, and stay in the order of their addresses. This brings back a part of [1026](bug-1026-a-relayed-class-is-another.md): the case failed before 1026's fix, and passed between the two.

**Still open.** No fix has been tried. The key could keep containers that hold only numbers and strings. Meanwhile give the members a `repr` that tells them apart, or put the class in a module.

**Test.** `test_a_relayed_class_is_the_same_though_its_sets_members_differ_only_in_long_tuples` in `tests/test_editions.py` is expected to fail.
