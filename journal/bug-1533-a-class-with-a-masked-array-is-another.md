# Bug 1533: a class that used a masked array was another once it had been relayed

**How it showed.** A class had a masked array as an attribute, or as a global of a method. An instance that came straight in a message and one that a third process had sent on were of two classes, and unequal.
A strided array in Fortran order does the same.

**Found by.** A tester of the fixes to editions.

**Cause.** An edition's digest showed whether the mask and the fill value were absent. NumPy's pickle spells both out, and NumPy also sets the fill value when it is first read.

**Fix.** For a masked array of numbers or booleans, the digest has the whole mask, and the fill value that is in effect.
And a pickle that has definitions in it carries masked arrays, and a strided array's Fortran order, as they are (`reduce_exactly`). So our own copies have their originals' digests.

**Cost.** Such an array's mask is copied for each digest. Two editions that differ only in whether an empty mask or a default fill value is spelt out are one ([1590](bug-1590-a-settled-fill-value.md)).
A masked array that travels beside a definition has a new form of pickle. In such a message a strided array in Fortran order, or a read-only masked one, is copied as it is pickled.

**Test.** In `tests/test_editions.py`, `test_cloudpickles_copy_serves_though_it_has_a_masked_array` fails without the fix. `test_but_a_change_to_that_array_makes_another_edition` guards against a digest that sees too little. `test_a_class_is_the_same_after_two_relays_whatever_arrays_it_uses` is for our own copies.

**Still open.** NumPy's pickle copies a strided array in Fortran order into C order, and softens a hard mask, so plain cloudpickle's copies have other digests. Masked arrays of other dtypes, such as times and text, are digested as before.
`test_cloudpickles_copy_serves_though_it_has_a_strided_array_in_fortran_order` is expected to fail. We have not tried a digest that ignores an array's order, which would also merge editions that differ only in that.
Our own copies still differ for masked arrays of objects and subclasses of `MaskedArray`, which are left to NumPy's pickle, and for the fill value that NumPy invents and then refuses for times in steps such as 6 hours. To take the first two apart as well is untried. `test_a_relayed_class_is_the_same_though_it_uses_a_masked_array_of_objects` is expected to fail.
