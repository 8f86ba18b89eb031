# Bug 3041: a load deals a value to a host that is too small

**Found by.** A model that tested for bugs that are reported of other systems.

**How it shows.** Three hosts of 512 MiB and one of 16 MiB save six values of 24 MiB. The same hosts, 19% full, can't load them.

**Cause.** `crates/client/src/saves/crew.rs` ranks hosts by how full they are without the value, so an empty one gets one whatever its size. That scribe's error fails the load.

**Fix.** A value is dealt only to a host whose store is as large as it, if there is one.

**Test.** `test_a_load_gives_no_value_to_a_host_that_is_too_small_for_it`, in `tests/saves/test_saves.py`.
