# Bug 3010: one death loses values whose spilled backups were damaged

**Found by.** A model that tested what the project's own records admit.

**How it shows.** One byte in each megabyte of a backup host's spill files is changed. The cluster is idle for 60 s, with good copies in the owner's memory, and counts none as damaged. Then the owner's node is killed, and fetches raise `ValueLost`.

**Cause.** A spilled block's checksum is looked at only when a fetch or a repair reads it. Backups, which nothing reads while the owner lives, are the first to be spilled.

**Fix.** A node [reads its spilled copies in the background](../decisions/scrubbing.md), and mends those that are damaged. That page has the cost, and how long a round takes.

**Test.** `test_values_survive_a_death_10_s_after_their_spilled_backups_were_damaged`, in `tests/fetches/test_lost_values.py`, failed before. It waits the 10 s that two faults are promised to need between them.
