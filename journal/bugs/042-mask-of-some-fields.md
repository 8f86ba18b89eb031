# Bug 42: some fields of a masked table came back with another mask

**How it showed.** After `put(table[["temp", "salt"]])`, missing readings appeared as data and good ones were
hidden.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The mask of a selection keeps the table's offsets. Its bytes were stored as they lay, and read as
if packed. The random test showed that NumPy's own pickle does the same, which spoiled messages and tables of
objects too.

**Fix.** The mask is cast to its packed dtype before it is stored or pickled.

**Cost.** A body that goes to pickle makes one more Python call for each instance in it. That was not timed.

**Test.** `test_some_fields_of_a_masked_table_keep_their_mask` and the seeded random arrays, in
`tests/values/test_random_arrays.py`.

**Attacked.** A second reader sent reordered, nested and strided selections by put, part and message, inside a list and beside a lambda. Each kept its mask.
