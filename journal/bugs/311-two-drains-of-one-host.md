# Bug 311: of two drains of one host, one could wait for ever

**How it showed.** Three of four hosts were each drained by three commands at once. In two clusters of three, some commands never returned, though their hosts were no longer draining.

**Found by.** A tester of the fix of [bug 200](200-late-retirement.md).

**Cause.** Each command looks at the view by itself. One was refused and [took the mark back](107-refused-drain.md), while another missed that view and waited on.
By reading, a command could also succeed for a host that was in no group just then, but was not marked, and so would take copies again.

**Fix.** A node runs one drain at a time, each from the view of its turn (`daemon/operations.rs`). A drain succeeds only on a view that shows the mark.

**Cost.** None.

**Test.** `test_many_drains_of_each_of_too_many_hosts_all_end` in `tests/leaving/test_drains.py`. It does not force the race: without the fix, one of its three cases failed.

**Attacked.** A tester reran the first case on 12 clusters. On ten more, drains waited behind one whose command was killed, while a host was paused. All ended, each host whose drain succeeded was marked, and killing those hosts lost nothing.
