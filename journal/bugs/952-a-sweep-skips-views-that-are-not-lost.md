# Bug 952: a sweep skipped views that live members had, and split the cluster for good

**How it showed.** The sweep that settles the names was slow to reach etcd. Meanwhile a host joined and published, and the registry went back to just before that. The sweep wrote a view of its own, and every restore then said that the members' views conflict.

**Found by.** A tester of the fix for [bug 832](832-a-lost-views-revisions-free-a-checkpoint.md), which caused it.

**Cause.** The members knew of a view that the registry lacked, and that was taken to prove it lost with all who had read it. But they had read it themselves.

**Fix.** Before anything is skipped, and after they have said what they were told of, the members are asked for their own views. If one has a later view, or another, the sweep or restore fails, and is tried again.

**Cost.** One more question, only when there is something to skip.

**Test.** `test_a_sweep_skips_no_view_that_a_member_has` in `tests/test_repeated_restores.py`.

**Attacked.** A tester reran the case once, and both names kept their objects. The fix and its test were otherwise only read.
