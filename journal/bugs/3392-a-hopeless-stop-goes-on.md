# 3392: a hopeless stop goes on for minutes

**Found by** a model that tested the fix of bug 3347, which caused it.

**How it showed.** With no fault, a stop that no host has room for goes on for minutes instead of 60 s (460 s was seen, and the limit is 660 s), if two small hosts take their turns 5 s apart.

**Cause.** `LONGEST_LULL` is less than the time between two tries of one full host, but all hosts and groups share `copies_until`. So a copy always seems to be under way.

**Fix.** The extra time goes only to a turn that began before the 60 s ran out. A full host's turn soon ends, and the next comes too late.
If a host falls silent in its turn, later turns have another 60 s to begin, or pauses would bring [bug 3347](3347-a-stop-gives-up-while-it-advances.md) back. So a hopeless stop takes 60 s, the rest of one turn, and 7 s.

**Test.** `tests/leaving/test_stops.py`.
