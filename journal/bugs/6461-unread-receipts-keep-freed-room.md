# Bug 6461: unread receipts keep the room of freed arrays

**Found by.** A model that tested [standing connections](../decisions/standing-connections.md) before they landed. No commit has it.

**How it shows.** With no fault, one worker that put and dropped 1 MB in a store of 16 MiB made 193 puts in 3 s, where it had made 3,215. With 4 MB values, a store of 2 GiB grew to 874 MiB for one live value, and a nearly full one spilled 128 MiB.

**Cause.** Nothing watches the source's end of an idle standing connection, and its receipts for lent pages were read only every 0.25 s. The receiver also held each one back for a next frame, which on such a connection never comes. We had assumed that values outlive both delays.

**Fix.** The receiver sends its receipt at once, which wakes nobody. The source reads receipts after each send, and when the value is freed. The first load then made 3,109 puts.

**Test.** `the_room_of_a_value_that_has_arrived_is_free_as_soon_as_it_is_withdrawn`, in `crates/transport/tests/sockets/standing.rs`. It was not run against the faulty code. Since the fix of [bug 6462](6462-a-lent-array-keeps-its-room-until-a-late-receipt.md), such room is not counted anyway.
