# Bug 3040: a load puts every name's object on one host

**Found by.** A model that tested for bugs that are reported of other systems.

**How it shows.** Each of 8 hosts of 64 MiB publishes 10 objects with an array of 1 MiB in them. The job saves at 31% full, and the same job can't load that.

**Cause.** The calling process puts every name's object itself (`crates/client/src/saves/load.rs`).

**Fix.** Each name's object is dealt out as a value is, and a scribe reads it from `names.bin` and puts it.

**Test.** `test_names_whose_objects_outgrow_one_host_are_loaded`, in `tests/saves/test_saves.py`.
