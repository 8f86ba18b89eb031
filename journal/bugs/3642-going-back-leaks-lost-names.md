# 3642: going back leaks lost names

**Found by** a model that tested the fixes of the log, recovery and stops.

**How it showed.** Two hosts publish while the third is cut off, and the operator recovers on that one. Once they have gone back, those objects stay stored with no name or worker left, and `moorings ls` lists names that `published()` does not. The fix of bug 3009 brought it: in cf8c3f30 such hosts never returned.

**Cause.** The keepers bring their published tickets back, but the recovered table has no intent, edition or discard for those, so nothing ends them. That breaks the first invariant of `table/published.rs`.

**Fix.** A host that goes back ends each published ticket in its store that the new table has no record of. By itself that caused bug 3748, whose page has the rest of the rule, and its limit.

**Test.** `test_the_object_of_a_lost_name_is_freed_once_its_hosts_go_back` in `tests/faults/test_names_in_lost_entries.py`.
