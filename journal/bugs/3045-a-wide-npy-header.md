# Bug 3045: a saved array of 4,000 fields reads as opaque bytes

**Found by.** A model that tested what it doubted in the design.

**How it shows.** NumPy reads the file with the dtype `V16000`, and no error. The masked form is saved with no header at all.

**Cause.** The header is over 64 KiB, which takes version 2.0 of the format. `crates/client/src/saves/npy.rs` knows only 1.0, and falls back in silence.

**Fix.** A header that is too long for version 1.0 is written in version 2.0, and `offset` in the manifest may pass 65,535.

**Test.** `test_numpy_reads_the_4000_fields_of_a_saved_array`, in `tests/saves/test_saves.py`.
