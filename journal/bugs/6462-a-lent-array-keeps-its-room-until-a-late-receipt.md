# Bug 6462: a lent array keeps its room until a late receipt

**Found by.** A model that tested [the lending of short values](../decisions/lending-short-values.md) within half an hour of its landing. No release had it.

**How it shows.** With no fault, in a store whose spare room is under two values. One worker that put and dropped 4 MB in a store of 6 MiB made 15 puts in 3 s, where it had made 1,334. With `timeout=0.1` and 6 MB to spare in 256 MiB, two puts in three raised `StoreFull`.

**Cause.** A short value's receipt waits for the connection's next frame, or for 0.2 s. The freed value's room was counted until the receipt came, so the put that would have sent that frame waited for the room.

**Fix.** A short value's room counts as free as soon as the value is freed, and only its pages and addresses wait for the receipt. At most a sixteenth of a store is lent so, which bounds the memory that is not counted.
That bound alone was tried first, and would not have mended the second case. The two loads now make 392 and 499 puts on two busy cores, with no error and no wait over 26 ms.

**Tests.** `bytes_on_their_way_outlive_their_value_but_take_no_room_and_leave_its_pages_warm` in `crates/shm/tests/loans.rs`, and `short_values_are_copied_while_a_sixteenth_of_the_store_awaits_receipts` in `crates/transport/src/lending.rs`.
