# Bug 1370: a relayed class is another if its set's members differ only in long tuples

**How it showed.** A script's dataclass had a set of stencils, each with a tuple of 27 weights. Of two equal instances, one came straight and one by a third process. They were of two classes, and unequal, in 3 runs of 3. With 9 weights they were equal.

**Found by.** A tester of the fix of [1240](1240-a-set-that-its-members-know.md).

**Cause.** Since that fix, the key that sorts a set for the digest leaves out containers of over 16 elements. So these members tie, and stay in the order of their addresses. This brings back a part of [1026](1026-a-relayed-class-is-another.md): the case failed before 1026's fix, and passed between the two.

**Fix.** A copy no longer works out the order of its sets for itself. The sender's order goes at the end of the pickle, and the copy keeps to it while the set has those members (`_sets.py`).
So it does not matter what the members are like. Weak sets, subclasses of `set` and an abstract class's registry are treated in the same way.
The digest is still of all that the class has now, so a poor order can't make two editions one. That is why a copy does not simply pass on the digest that it came with: its bases may have changed before it came, and loading runs the program's code.

A copy that plain cloudpickle made is told no order, and still sorts. There a tie is now broken by the constants in the large containers, each of which is hashed once.

**Cost.** About 5 bytes for each member that is no constant, and a new form of the pickle of a class. A class with a set of 10,000 plain objects took 0.27 s to pickle, where it took 0.15 s. Sets of constants take less than they did.
A copy remembers the ids of such members, with a weak reference where they allow one. If the program replaces all those that allow none, and the new ones get the very same ids, they go in the old order. That can make a needless edition.

**Test.** `test_a_relayed_class_is_the_same_though_its_sets_members_differ_only_in_long_tuples` in `tests/test_editions.py`. Those from `test_a_class_is_the_same_after_two_relays_whatever_is_in_its_sets` on try its relatives,
and check that a class which the relay has changed is still another. Only Python 3.11 was run.

**Attacked.** A tester saw the new tests fail without the fix, and pass in three runs with it. Of 264 classes that differ only in a constant, a set, a dtype or an array, no two had one digest. Two narrow cases give a second class: a first fetch that is interrupted leaves the copy without its orders (bug 1531), and, because of this fix, the sender's own order changes if members with equal `repr`s grow a cache that is not pickled (bug 1532). Only Python 3.11 was run.
