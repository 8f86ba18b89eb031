# Bug 1026: equal instances of a notebook's class were unequal, if one came through a third process

**How it showed.** A notebook sent an instance straight to a reader, and an equal one by a relay. The reader got two classes. It happened to a subclass, to a class with a set of tuples or of members, and on Python 3.13 to every frozen dataclass.

**Found by.** A tester of the clients. The fix for [bug 229](229-notebook-class-refilled.md) caused it.

**Cause.** A class's digest is of a pickle, which shows which objects are shared and how a set lies. A copy shares nothing with a base that came in another message, its functions share no cells, and its sets have another order.

**Fix.** The digest pickles each class by itself, takes a cell for its contents, and sorts every set, by its elements' `repr` or state. The order can only tell equal sets apart, and never makes different ones equal.
The package now needs cloudpickle 3.1, since 3.0 pickles a copy differently from its original.
That left sets whose `repr`s show addresses. Since [1370](1370-members-that-differ-in-long-tuples.md) the sender's order travels with the class, which mends those too.

**Cost.** What two classes both use is hashed twice. A set in a class costs a `repr` of each element.

**Test.** `test_nor_does_it_matter_what_a_copy_shares_or_how_its_sets_lie` in `tests/notebooks/test_cells.py`. `test_a_relayed_class_is_the_same_though_its_set_shows_addresses` in `tests/test_editions.py`.

**Given up.** A copy that plain cloudpickle made, as Dask does, is told no order. If the members' `repr`s, or their own attributes where they have no `repr`, give none either, a fetch beside that copy may make a second class.
We tried sorting by a digest of all that each member refers to (`outline`). That mended members which differ deep inside. It failed for lambdas, for classes of one name and for a ring of like members, and it brought back
[1240](1240-a-set-that-its-members-know.md): 7 s for 300 members. No key can order the ring, since each member looks like every other. To match such sets in general is to match two graphs.
`test_cloudpickles_copy_serves_though_nothing_gives_its_set_an_order` in `tests/test_editions.py` is expected to fail.

**Attacked.** A tester reran the find, which passes, and all six cases of the new test fail without the fix. The fix caused bug 1240: with a set of 300 instances that each refer to the set, a `put` took 8 s where it had taken 0.01 s, and with 1,000 it had not ended after 75 s. Only Python 3.11 was run.

**Attacked again.** A tester sent about 80 kinds of class, each from a function and from the top level, through a relay and beside cloudpickle's copy, before and after the fix. Several now arrive as one class that did not. One that uses a masked array, or a strided array in Fortran order, is still another once it is relayed in a message (bug 1533). The part given up was read, and its test fails as expected.

**Since.** [One copy of a class](../decisions/class-identity.md) says what became of this, and of its tests.
