# Bug 45: a checkpoint had day 2 with day 1's field

**How it showed.** `moorings.xarray.store` left a scalar as a recipe for reading its file, or shared with the
original, so it changed afterwards.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Only variables with dimensions were read. The rest, and the attributes, were in a shallow copy.

**Fix.** Every variable is loaded, and all that is not put is copied deeply.

**Cost.** Indexes and attributes are copied once.

**Test.** `test_scalars_are_read_when_they_are_stored` and
`test_what_was_stored_does_not_change_with_the_original`, in `tests/values/test_xarray.py`.

**Attacked.** A second reader changed a scalar, a scalar coordinate, a list in an array of objects and a list in the attributes after `store`. None of it showed.
