# Bug 1533: a class that used a masked array was another once it had been relayed

**How it showed.** A class had a masked array as an attribute, or as a global of a method. An instance that came straight in a message and one that a third process had sent on were of two classes, and unequal.
A strided array in Fortran order does the same.

**Found by.** A tester of the fixes to editions.

**Cause.** An edition's digest showed whether the mask and the fill value were absent. NumPy's pickle spells both out, and NumPy also sets the fill value when it is first read.

**Fix.** A pickle that has definitions in it carries masked arrays, and a strided array's Fortran order, as they are (`reduce_exactly`). So our own copies have their originals' digests.
One of objects or of a subclass goes as NumPy's pickle, with what that leaves out (`reduce_other_masked`). A default fill value that NumPy invents and then refuses, as for times in steps of 6 hours, is kept too.

**Cost.** A masked array that travels beside a definition has a new form of pickle. In such a message a strided array in Fortran order, or a read-only masked one, is copied as it is pickled.
To read `fill_value` for the first time changes an array, and so makes another edition.

**Test.** In `tests/test_editions.py`: `test_a_class_is_the_same_after_two_relays_whatever_arrays_it_uses`, `test_a_relayed_class_is_the_same_though_it_uses_a_masked_array_of_objects` and `test_a_relayed_class_is_the_same_though_numpy_refuses_its_own_fill_value`.
`test_but_a_change_to_that_array_makes_another_edition` guards against a digest that sees too little.

**Given up.** Plain cloudpickle's copies. NumPy's pickle spells out a mask and a fill value, softens a hard mask, and copies a strided array in Fortran order into C order. So its copy is not the array that was sent: `ravel("K")`, for one, gives another answer.
A digest that overlooked the mask and the fill value was written, and undone, as it merged editions that behave differently ([1590](1590-a-settled-fill-value.md)). One that overlooked the order would do the same.
`test_cloudpickles_copy_serves_though_it_has_a_masked_array` and `test_cloudpickles_copy_serves_though_it_has_a_strided_array_in_fortran_order` are expected to fail.

**Still open.** Our own copies may still differ for a subclass of `MaskedArray` that holds times or swapped bytes, or pickles itself in its own way. Those are left to NumPy's pickle, and to take them apart is untried.
`test_a_relayed_class_is_the_same_though_it_uses_a_masked_subclass_of_times` is expected to fail.

**Attacked.** A tester relayed classes with arrays of 14 dtypes, 9 layouts and 4 kinds of mask, in messages and in values, between three processes. All 1,008 arrived as one class with the right data, mask and fill value; before the fixes 420 did not. The first case passes, and the tests fail without the fixes. Arrays of objects and subclasses were not tried.

**Since.** [One copy of a class](../decisions/class-identity.md) says what became of this, and of its tests.
