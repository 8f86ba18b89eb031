# Bug 360: a bad block that was slow to fail was never given up

**How it showed.** A last copy lay on a block that took a second to give each error, as a disk that retries does. However long a fetch waited, it raised `Unavailable`, and never `ValueLost`.

**Found by.** A tester of the fix of [bug 325](325-two-brief-read-errors.md), which caused it.

**Cause.** One try reads the block four times. The time of failure started again if two tries *ended* over 3 s apart, so it did so at every try.

**Fix.** It starts again only if a try *begins* over 3 s after the last has ended. A try counts for at most 3 s, so a pause of the node in the middle of one condemns nothing.

**Cost.** Such a block is given up later than `expel_after`.

**Test.** `test_a_bad_block_that_is_slow_to_fail_is_given_up_too`.

**Attacked.** A tester reran this test and bug 325's. On a real node with `--expel-after=8`, a block failed eight reads, one of which hung for 12 s, and then healed. The value was kept, and came back whole.
A block that went on failing was given up. A pause of the node itself, and tries that overlap, were only read.
