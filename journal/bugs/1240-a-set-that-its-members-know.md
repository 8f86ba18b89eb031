# Bug 1240: `put` took minutes if a class had a set that its members refer to

**How it showed.** A notebook's class had a set of 1,000 instances, each of which referred to it.

**Found by.** A tester of the fix of 1026.

**Cause.** The digest sorted the set anew at each mention, by a `repr` that had the whole set in it.

**Fix.** A set is sorted and written once for each class. The sort leaves out attributes that are containers of over 16 elements.

**Cost.** Members that differed only in such containers could sort differently in a copy, until [1370](1370-members-that-differ-in-long-tuples.md) was fixed.

**Test.** `test_a_set_that_its_members_refer_to_is_pickled_in_time` in `tests/test_editions.py`.

**Attacked.** A tester reran the find, which passes (1,000 members in 0.05 s), and the new test fails without the fix. The fix brought back two parts of bug 1026, each in 3 runs of 3: members that differ only in long tuples (bug 1370), and one set literal in two methods (bug 1371). Both cases also failed before 1026 was fixed. Only Python 3.11 was run.
