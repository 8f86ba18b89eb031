# Bug 6241: the drain of a host with a failed disk never ends

**Found by** a model that tested the operator's tools.

**How it showed.** A host's spill disk gave errors, and some of its values had no other copy. `moorings drain` never returned, and the host took no put meanwhile.

**Cause.** A drain that stood still failed only for want of a leader, of room or of hosts.

**Fix.** It is also undone if the host owns values that its disk does not give and no backup has. The error says how many.

**Not tried.** A host that is only the backup of such values, beside an owner whose disk has failed too.

**Test.** `test_a_drain_is_undone_and_says_why`, in `tests/leaving/test_failed_disks.py`.
