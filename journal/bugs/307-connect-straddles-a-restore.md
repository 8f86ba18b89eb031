# Bug 307: a `connect` that straddled a restore returned without its name

**How it showed.** The registry was emptied and restored in the middle of a named `connect`. That returned, but the worker's every `publish` was refused, though nobody had replaced it.

**Found by.** A tester of the fixes to `moorings restore`.

**Cause.** Since [bug 244](244-restore-names-a-waiting-connect.md), a restore leaves out a claim that is not final. And a claim that was missing from the registry was taken to have been overtaken.

**Fix.** A claim is made again if its record is gone, unless it has a successor ([bug 337](337-three-lost-take-overs.md) says how). The record is read once more after the claim has become final, since only from then on does a restore keep it.

**Cost.** A named `connect` reads the registry once more. If the registry is lost before that, it waits for the restore, and raises `Unavailable` after 10 s.

**Test.** `test_a_connect_that_straddles_a_restore_gets_its_name` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes, and raced three take-overs with a restore on real nodes. That showed [bug 336](336-overtaken-take-over-is-never-told.md) and [bug 337](337-three-lost-take-overs.md).
