# Bug 6025: slow plots end a writer that drops

**Found by.** A model that tested streams and teams at their limits.

**How it shows.** Three ranks write 8 MiB each a step, with `keep=2` and `when_full="drop"`, in stores that have the guide's room and a quarter more. Eight plots each read one element of a step, and show it for 30 s. `write` blocks for 20 s, and then every rank raises `StoreFull`. A reader with no cursor should hold nobody back.

**Cause.** A plot's loan keeps its whole step, with every rank's tiles and their backups. `end_item`, in `crates/protocol/src/table/streams/stream.rs`, moves such an item to `shown`, which has no bound. The loan ends only when the item is collected, and the guide's formula for room leaves readers out.

**Not fixed.** The proposed rule keeps at most `keep` ended items for plots, and has a plot hold a rank's value only during a read. A late read could then raise, which changes what an item promises. It was not built.

**Test.** `test_plots_that_each_show_another_step_do_not_hold_up_a_writer_that_drops`, in `tests/streams/test_writers_held_up.py`, is expected to fail. Its plots keep one more step each, until the stores are full.
