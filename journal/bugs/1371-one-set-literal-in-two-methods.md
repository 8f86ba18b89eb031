# Bug 1371: a relayed class is another if two of its methods have the same set literal

**How it showed.** Two methods of a script's dataclass tested `how in {"nanmean", None}`. Of two equal instances, one came straight and one by a third process, which had imported NumPy. They were of two classes, and unequal.

**Found by.** A tester of the fix of [1240](1240-a-set-that-its-members-know.md).

**Cause.** Since that fix, the digest writes a set once, so it shows whether two mentions are one object. The compiler gives both methods one `frozenset`. A process that has already interned one of its strings makes a new one for each method as it loads them. Sets of only strings, bytes and integers are digested another way, and are not affected.
This brings back a part of [1026](1026-a-relayed-class-is-another.md): the case failed before 1026's fix, and passed between the two. Only Python 3.11 was run.

**Fix.** The digest takes a constant by its value at each mention: a tuple or frozen set of numbers, strings, `None` and other such constants. So it does a plain dtype, which NumPy shares only until it is unpickled.
A set that can change is written once, whatever is in it. Before, two classes counted as one edition if they differed only in whether two sets of strings were one object.

**Cost.** A hash of each element of a constant.

**Test.** `test_a_relayed_class_is_the_same_though_two_methods_have_one_set_literal` in `tests/test_editions.py`, and the case of a shared dtype in `test_a_class_is_the_same_after_two_relays_whatever_is_in_its_sets`.

**Attacked.** A tester saw the new test fail without the fix, and pass in three runs with it. Constants that are equal but not the same, such as `1`, `1.0` and `True`, or `0.0` and `-0.0`, still give different digests, and so do about 20 dtypes. No fault of this fix was found. Only Python 3.11 was run.
