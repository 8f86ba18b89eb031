# Bug 6172: a writer's next step takes the room of the one before

**Found by.** A model that tried the journal's admitted gaps on real nodes.

**How it shows.** Three ranks on hosts of 64 MiB write 15 MiB each a step, with `keep=1`, and the reader keeps up. Two steps and their backups fit, which is all that the stream needs. Within a few steps the writer stands still, and after 20 s it ends with `StoreFull`. With a `flush` after each step it works. The guide does ask for room for `keep` + 3 steps.

**Cause.** `write`, in `crates/arrays/src/writer`, takes room for a second step before the first has its backups. The newest item can't go until the next is confirmed, so nothing frees any room.

**Not fixed.** The proposed rule begins a second step only if there is room for it and for the backups that are due, and otherwise waits for the first. A rank does not know what its backups' hosts are about to take, so that is more than a local check. It was not built.

**Test.** `test_a_writer_whose_reader_keeps_up_needs_room_for_only_two_steps`, in `tests/streams/test_writers_held_up.py`, is expected to fail. It is a race between the ranks, which twelve steps did not always show, so it writes sixty.
