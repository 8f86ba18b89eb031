# Bug 1023: on a Dask worker, a notebook's stored object computed with another edition's attributes

**How it showed.** A notebook's class reached a Dask worker both in a task and in a value, and its `dt` changed in between. Objects that were put with 600 and 60 were fetched with 60 and 600.

**Found by.** A tester of the clients.

**Cause.** Plain cloudpickle keeps one copy of a class, and fills it in again at each load. A fetch took that copy for the receiver's own class, whatever was in it. And it trusted an edition of its own that cloudpickle had since written over.

**Fix.** A class that cloudpickle has filled in serves only if its digest is the sender's. That is checked again after each load by cloudpickle. Otherwise the edition gets a class of its own.
A class that was defined here is still always used. It is told from a copy as in [1241](1241-an-instance-comes-home-a-stranger.md). Until that was mended, a copy of an enumeration that was defined inside a function passed for the original.

**Given up.** An object that has been fetched already, or is being fetched, still changes when Dask writes over its class. We tried keeping our copies from cloudpickle. That cured it, but then a fetched
object and a task's own were of two classes though nothing had changed, so `==` and `isinstance` were false in ordinary use. The class must be chosen at the fetch, when nobody knows whether the next task will bring it changed.
We also tried having Dask pickle with our rules, so that its own loads choose a class by edition. On a Dask cluster of two workers that cured it too. But two tasks that each noted something in the class's cache then gave results
of two classes, and `==` in a third task was false, where plain Dask says true. That is a new wrong answer, in programs that use no handle.
No rule can give all three of these: Dask's objects of two editions share a class; a fetched object shares the class of Dask's objects of its edition; and a fetched object does not share a class with another edition.
The first two deny the third. Each attempt gave up one of those two, which fail in more common cases.

**Cost.** A digest of the class at the first fetch after each task that brings it, and at each fetch of another edition. If the task has changed the class before that first fetch, the object gets a second class.
So it does if a member of an enumeration has a list or the like that a method also uses as a global, once cloudpickle has filled that class in twice. Cloudpickle keeps the old members, so in its copy the two are no longer one object.
That now holds for a function's enumeration too, which used to be trusted.

**Test.** `test_a_stored_object_does_not_take_the_edition_that_cloudpickle_has_brought` and `test_nor_one_that_cloudpickle_has_written_over_its_own` in `tests/notebooks/test_cells.py`.
`test_cloudpickle_does_not_change_an_object_that_was_fetched_before` is expected to fail.
`test_a_functions_enumeration_keeps_its_edition_beside_cloudpickles` in `tests/test_editions.py`, and the two after it, show the enumeration.

**Attacked.** A tester reran the find, which passes, and both new tests fail without the fix. The fix caused bug 1241: a class made with `type`, or one of a script under cProfile, was not taken for the process's own, so an instance that came home with a changed counter or cache was of another class. The part given up was only read, and its test fails as expected. Its argument is sound so long as Dask loads classes with plain cloudpickle; making Dask's own loads choose a class by edition had not been tried then.

**Attacked again.** A tester saw the test of the enumeration fail without the fix, and pass in three runs with it. About 50 kinds of enumeration were loaded beside cloudpickle's copy, also after use and after a relay by cloudpickle. Those that use a masked array, or a strided one in Fortran order, are now two classes where they were one (bug 1534). The argument for the part given up was only read.

**Since.** [One copy of a class](../decisions/class-identity.md) says what became of this, and of its tests.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. There is one copy of a class, which each load fills in. So an object that was fetched changes when another version of its class is. Plain cloudpickle does the same. A passing test still records today's behaviour, and must go with a fix.

`test_a_fetched_object_keeps_its_class_when_a_later_version_is_fetched`, in `tests/values/test_values.py`, is expected to fail.

**Given up.** The two attempts and the argument above still hold, and no third was made. Telling editions apart needs a digest of the class, which made equal classes unequal in six bugs. `test_an_older_instance_follows_the_latest_load_as_with_plain_cloudpickle` shows the same with no Moorings.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
