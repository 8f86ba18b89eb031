# Bug 3039: a job that saved at 84% full can't load its own save

**Found by.** A model that tested for bugs that are reported of other systems.

**How it shows.** 8 hosts of 64 MiB save 216 arrays of 1 MiB, each published by its handle. With no fault, the next job can't use the checkpoint.

**Cause.** `crates/client/src/saves/crew.rs` deals every host an equal share beforehand, and counts no backups. Those fall unevenly, so one host fills before it has put its share, and that fails the whole load.

**Fix.** A host whose put raises `StoreFull` gives the rest of its share to the others. It first waits 20 s for room, as any put does. At first the share often went to the next full host, and one load took 60 s. With the stores weighed before it was dealt again, most took 20 s. So a load of over a quarter of the stores is now dealt in rounds, each by what the stores then hold. Each round costs a `status`. The test went from 120 s to 20 s.

**Test.** `test_a_save_of_stores_that_are_84_percent_full_is_loaded`, in `tests/saves/test_saves.py`. Where the backups fall varies, so it loads into five clusters.
