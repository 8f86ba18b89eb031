# Bug 371: a restore removes the object of a `publish` that straddled two others

**How it showed.** A `publish` was held up before its commit. The registry was emptied and restored, and the name was unpublished. The registry then went back to a backup from the middle of that `publish`, and was restored again.
The `publish` returned, and `lookup` gave its object. A further restore, of a sound registry, removed the name.

**Found by.** A tester of the second fix for [bug 305](305-unpublish-without-its-keepers.md), by holding up requests to the registry.

**Cause.** The first restore discarded the new ticket. Since that fix, an `unpublish` tells the members of every ticket that a restore has discarded, as if each were an earlier edition. The backup let this one commit after all, and the members still had it as unpublished.
All this must come before the next sweep, which ends the ticket within about 4 s, unless the first node is held up too.

**Fix.** That second fix of bug 305 is undone. It had traded a wrong answer for lost data, and both need the registry to be lost twice.

**Cost.** That part of bug 305 was open again, until an `unpublish` came to name only the discards that were confirmed.

**Test.** `test_a_publish_that_straddles_two_restores_outlives_a_third` in `tests/test_restore_races.py` fails without the fix.

**Attacked.** A tester reran that test, which passes, and ran `publish`, `unpublish` and `lookup` on real nodes, with a restore about every 1.3 s, of a sound, an old and an emptied registry in turn. No confirmed object was lost.
But the cost shows under that load, with no request held up: an older object came back after an `unpublish` 6 times in 186 restores. In the four cases that were traced, the registry had gone back during its `publish` or just after, and was emptied about a second later.
A debug build that still had the second fix of bug 305 gave no wrong answer in 174 restores. So what was open again was much likelier than this bug was, though it too needs the registry to be lost twice within seconds.
