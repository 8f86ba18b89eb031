# Bug 6285: a team's open writer holds its last step

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** A stream was unpublished while its team's writer stayed open, and each rank's value of the last step stayed stored.

**Cause.** Since the fix of [bug 6104](6104-another-item-with-the-same-step.md), a rank holds that value to compare a repeat with. It lets go at its next write, or when it closes or drops the writer.

**Fix.** Once a step has been a rank's last for 5 s, a thread takes the checksum of its stored value and lets that go. A repeat is compared with the checksum, and takes it itself if it comes sooner. To hold the value weakly was not possible, since a value can be taken hold of only through a ticket.

**Cost.** Each rank has one more thread while it holds such a value. A model whose steps are over 5 s apart reads each step once more, in the background, and one that has spilled is read back for that. No `write` waits for it. A repeat's tiles are now compared by a CRC of 32 bits, as its other values are, and no longer byte for byte.

**A wrong test.** The expected failure demanded that no value at all be left. But an open writer keeps its layout for the next step, here 24 bytes, and did so before this bug. The test now demands that only the layout is left, and nothing once the writer is dropped. To let the layout go as well would give each step of a slow model a copy of its own.

**Tests.** `test_an_unpublished_step_is_freed_while_its_teams_writer_is_open` and `test_a_step_that_its_writer_no_longer_holds_is_still_told_from_another`, in `tests/streams/test_nothing_is_dropped.py`.
