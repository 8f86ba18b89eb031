# Bug 510: a restore dropped a confirmed checkpoint for one that was confirmed too late

**How it showed.** The registry had been emptied and restored once. A `publish` of day 2 was under way across a second loss and restore, and raised `Unavailable`.
A further restore, of the sound registry, removed the name and freed day 1. Or day 3 was published, the registry was lost again, and the restore gave day 2 and freed day 3.

**Found by.** A tester of the fixes for published names. The first form needed no request to be held up, and showed in 7 of 22 rounds.

**Cause.** A restore leapt past the newest confirmed edition by a fixed step. The lost record had leapt too, so day 2, which its publisher confirmed after the restore, was above the restored record.

**Fix.** A restore tells every member the highest revision that it will write, before it writes, and goes past what earlier restores of that view told them. A host that restarts forgets that, but starts a new view, whose revisions are higher still.
Also, an edition that a record has discarded no longer counts against its current one. [Bug 516](516-a-failed-publish-comes-back.md) is what is left.

**Cost.** A restore that changes a name asks the members two more questions.

**Test.** Both cases of `test_an_edition_that_was_confirmed_too_late_displaces_no_other` in `tests/names/test_published_under_faults.py` fail without the fix.

**Attacked.** A tester reran the first case, which passes, and saw both cases of the test fail without the fix. Two loads with two further restores running all the while, one with pauses and kills, had no wrong answer in about 14,000 calls beside 930 restores and 91 losses of the registry. The tester only read the rule about revisions otherwise, and found no way round it.
