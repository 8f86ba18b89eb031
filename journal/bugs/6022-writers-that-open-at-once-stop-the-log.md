# Bug 6022: writers that open at once stop the log for good

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** 300 workers opened one stream at once, each naming 4,096 cursors. Nothing was ever committed again, and after 30 s every put failed too.

**Cause.** Batches and entries were limited by their count of operations. The leader made an entry of 19 MB, which it could not send to the other voters.

**Fix.** Batches, entries and the leader's rounds are limited in bytes. See [the log's sizes](../decisions/sizes-of-entries.md). The round matters too: a recovery is sent all of a voter's uncommitted entries in one packet, so many short entries would have stopped that in the same way.

**Test.** `many_members_with_much_to_say_take_turns` in `crates/protocol/tests/table/sizes.rs`, and `test_writers_with_many_cursors_may_all_open_at_once` in `tests/saves/test_saved_streams.py`.

**Cost.** Each operation is measured once by its node and once by the leader. The log commits about 1 MiB in a round trip.

**A wrong guess.** The first form of the Python test opened 48 writers after a barrier, and passed on the old code, since the log kept up with the threads. It now pauses the arbiter so that the openings pile up.
