# Bug 5551: a put that is given up says that there is no backup

**Found by** the simulator, in seed 100314 of `--crowded --calls`.

**How it showed.** A put on a lone host waited for a view with a backup. A host joined, and the worker gave the put up before the next chore. The put failed with `NoBackup`, in a cluster that had one.

**Cause.** `PutCalls::abandon` gave the reason of the view that the put had last tried.

**Fixed.** It gives that reason only if no later view has come.

**Test.** The seed is in `testing/sim/tests/failed_seeds.txt`.
