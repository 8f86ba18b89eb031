# 3370: a sound published value is called lost after a second mending

**Found by** a model that tested the fixes of values.

**How it showed.** If two publishers in turn save a container's lost value again, a reader that still holds the container from its first lookup gets ValueLost from a fresh lookup, though the value has two copies and a new worker reads it.

**Cause.** `Nests::mend` in nest.rs takes arrived contents only if they were mended more times than the known ones. Each publisher counts from its own nest, so both say once.

**Fix.** No count can say which copy is still there. So a worker holds every copy that a mending has brought it. Before it uses the container, it asks its node who keeps them, and turns from one that no member keeps to one that some do.
To let the latest arrival win was rejected on paper: a stale message would then replace a sound copy with a lost one.

**Cost.** Two sound copies both stay until the container is dropped. Each use of such a container asks the node once for each rival. A copy that is lost to damage, while its keepers live, is not turned from.

**Test.** `test_a_lookup_gives_the_second_publishers_copy_of_a_lost_value` in `tests/handoffs/test_nests.py`.
