# Bug 6021: a confirmed save of many cursors can never be loaded

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** A save of 1,000 streams with 1,000 cursors each was confirmed. Its `load` raised `Unavailable` after 45 s, and no worker of that host could publish again.

**Cause.** A load's commit was limited by its count of names, in which cursors count as nothing. It had 18 MB. The transport drops a packet of over 16 MiB, and the proposer repeated that batch for ever, ahead of all else.

**Fix.** An operation that is too long for a batch goes in pieces, and takes effect with the last. See [the log's sizes](../decisions/sizes-of-entries.md). No save has to be refused, and those on disk load.

**Test.** `test_streams_whose_cursors_are_too_long_for_one_packet_are_loaded` in `tests/saves/test_saved_streams.py` failed after 47 s before. `crates/protocol/tests/table/sizes.rs` has the corners: repeats, a snapshot between two pieces, a withdrawal, and an expulsion.

**Cost.** A round trip of the log for each 128 KiB of a load's commit, during which that host's other changes to names wait. The entries' format has a new kind of operation.

**Left.** The last piece is still applied in one turn, in time that grows with the load. One stream's image must also fit in a worker's request of 64 MiB, which would take over ten million items that are lent and not done. Neither was tried.
