# Bug 3039: a job that saved at 84% full can't load its own save

**Found by.** A model that tested for bugs that are reported of other systems.

**How it shows.** 8 hosts of 64 MiB save 216 arrays of 1 MiB, each published by its handle. With no fault, the next job can't use the checkpoint.

**Cause.** `crates/client/src/saves/crew.rs` deals every host an equal share beforehand, and counts no backups. Those fall unevenly, so one host fills before it has put its share, and that fails the whole load.

**Still open.** No fix has been tried. The suggested rule: a load places values by room, and moves a share that fails.

**Test.** `test_a_save_of_stores_that_are_84_percent_full_is_loaded`, in `tests/operations/test_loads_and_room.py`, is expected to fail. Where the backups fall varies, so it loads into five clusters.
