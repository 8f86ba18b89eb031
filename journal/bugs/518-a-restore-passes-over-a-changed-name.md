# Bug 518: a restore passed over a name that a late write had changed

**How it showed.** Names were published and read while the registry was lost and restored again and again. After about 1 restore in 70, calls raised "run `moorings restore`" until a second one.
This cause gives that error, though that load was not traced to it, and [bug 519](519-a-sweep-closes-the-wrong-discard.md) can give it too.
It could also leave an edition held for ever, or let a `publish` succeed that the second restore then undid: on 5aaf425, `lookup` then gave the older object.

**Found by.** The developer of the fix for [bug 510](510-a-late-edition-drops-the-name.md).

**Cause.** A restore gave up on a record that changed between its read and its swap, since only a node that finds the registry sound was thought able to change it. But a swap that is on its way checks no lease.
The first intent of a name expects no record, and so fits an emptied registry. The record then knew nothing of the editions that the keepers had, and counted its revisions from the start.

**Fix.** A restore reads and mends those names again, before it writes the leases. A later pass does for a name just what the first would have done, had it come later.
It stops after four passes, since a name that is in use on a sound registry may change during each. On a lost one, a call makes at most three writes before it must read a lease or renew one.

**Cost.** A restore that meets such a change asks the members its questions again.

**Test.** `test_a_restore_mends_a_name_that_a_late_write_has_changed` in `tests/test_leftovers.py`.

**Attacked.** A tester ran several writers and readers on two names, in 4 runs of about 40 s with 82 losses of the registry and some 700 restores, with pauses, kills and rival restores in some. A checker found one order for all of about 20,000 calls. The new passes of the restore and the sweep's check were read, but not aimed at with faults, and the new tests were not run without the fix.
