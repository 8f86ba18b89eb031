# Bug 1532: a cache that is not pickled makes a second class

**How it showed.** A class had a set of objects with equal `repr`s, whose `__getstate__` left out a cache. That passed 16 entries between two sends. The two instances were of two classes, and unequal, in 2 runs of 2.

**Found by.** A tester of the fix of [1370](1370-members-that-differ-in-long-tuples.md), which caused it.

**Cause.** Ties in the set's order were broken by all of a member's large containers, pickled or not.

**Fix.** A member that pickles itself in its own way gets no such tie-break, as before 1370. This changes only an order, so it can't make two editions one.
To ask the member for its pickled state was tried first, and taken out: a `__getstate__` that pickles a handle then left a ticket behind.

**Given up.** An older relative: a member with no `repr` of its own is sorted first by its small attributes, pickled or not.
We wrote and ran an order that ignores the attributes of members that pickle themselves. It passes this bug's test. But cloudpickle's copy of a class with 40 such members and no cache, which is recognised now, then was not. That case is the commoner, so it was not kept.
Untried: to have the sender keep its first order, which cloudpickle's copy would not share once the members had changed.

**Cost.** If such members' `repr`s tie, a copy that plain cloudpickle made is again not recognised. That is the open part of [1026](1026-a-relayed-class-is-another.md). Our own copies are told the order.

**Test.** `test_a_cache_that_is_not_pickled_makes_no_edition` in `tests/test_editions.py`. `test_nor_does_a_small_one_in_members_without_a_repr` is expected to fail.

**Attacked.** A tester reran the first case, which passed, and saw the test fail without the fix. A large cache in members without a `repr` makes no edition, but a small one still does, as it did before (bug 1606). Members with other hooks than `__getstate__` were not tried.

**Since.** [One copy of a class](../decisions/class-identity.md) says what became of this, and of its tests.
