# 3341: a stop loses a group that fits no single host

**Found by** a model that tested the fixes of stops and names.

**How it showed.** With no fault, SIGTERM to two hosts loses all of their 80 values of 1 MiB, beside three empty hosts of 64 MiB.

**Cause.** A group moves whole, onto one host, and below eight members, or with one copy, its size has no limit. Each newcomer fills up, is replaced, and discards what it had pulled. The fix of bug 3001 left this.

**Fix.** Every cluster now keeps its groups to a sixteenth of a store, by twins. [Placing by room](../decisions/placing-by-room.md) has the cost, and what is left.

**Test.** `test_a_stop_spreads_its_values_over_smaller_hosts` in `tests/leaving/test_stops.py`.
