# Bug 446: across hosts, `moorings run` could not list some 90,000 published names

**How it showed.** With 90,000 long names, `published()` raised `Unavailable` on an idle cluster, whatever the prefix. Nodes also called each other silent with no fault. It breaks promises P12 and P73.

**Found by.** A tester of the operator's tools.

**Cause.** Only etcd had been taught to list in pages, for bug 28. The launcher's registry gave all the names in one answer, which had to come within 2 s. A supervisor relays one call at a time, so renewals waited behind each sweep.

**Fix.** That registry keeps its names in order, and gives 500 at a time (`run/registry.py`, `registry/served.rs`).

**Cost.** A node has one more kind of request for its launcher. Both are always of one release.

**Test.** `test_a_jobs_registry_lists_names_a_page_at_a_time`, in `tests/launching/test_run.py`, fails without the fix.

**Attacked.** A tester reran the first case on three crowded cores, as far as 160,000 long names: each of 16 listings worked, in at most 4.7 s. The test fails on the code before the fix. Removals between pages were only read, and can't make a page skip a name. Workers' names and leases still come in one answer, but there is only one for each named worker or host.
