# Bug 79: a face of a large spilled array never arrived

**How it showed.** If a keeper needed over 5 s to read a value, a face or column of it could not be fetched from another host, though the whole could.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The keeper gathered a whole megabyte of the part before it sent anything, which for a thin part means reading all the value. Both ends took that for silence, and began again.

**Fix.** `Chunks` gives out what it has after each read of the disk, and each of those is sent at once.

**Cost.** A thin part travels in more, smaller pieces. The call is still allowed time for the part's own bytes, so it raises `Unavailable` if the disk needs over 45 s more than that.

**Test.** `test_a_column_arrives_from_a_disk_that_needs_long_to_read_it_all`, and `a_thin_slab_is_given_out_after_each_read_of_the_disk`.

**Attacked.** A second reader only read the fix, and reran its script and its tests, the tests under load. The 45 s are the documented wait for another host, and end in a clear error, so they stay.
