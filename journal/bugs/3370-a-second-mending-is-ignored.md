# 3370: a sound published value is called lost after a second mending

**Found by** a model that tested the fixes of values.

**How it showed.** If two publishers in turn save a container's lost value again, a reader that still holds the container from its first lookup gets ValueLost from a fresh lookup, though the value has two copies and a new worker reads it.

**Cause.** `Nests::mend` in nest.rs takes arrived contents only if they were mended more times than the known ones. Each publisher counts from its own nest, so both say once.

**Fix.** Open.

**Test.** `test_a_lookup_gives_the_second_publishers_copy_of_a_lost_value` in `tests/faults/test_containers_mended_twice.py`.
