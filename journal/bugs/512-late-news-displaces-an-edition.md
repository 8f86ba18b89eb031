# Bug 512: a slow publisher made the members forget a later edition

**How it showed.** A `publish` of day 1 was held up after its commit, while another worker unpublished the name and published day 2. It then told the members of day 1.
Day 2's keepers died, and the registry was emptied. After the restore `lookup` raised `NotFound`, where it had raised `ValueLost`.

**Found by.** A tester of the fixes for published names.

**Cause.** A member remembered one edition of each name, and can't order two that an `unpublish` has parted. It kept the one that it heard of last.

**Fix.** It remembers each edition until two reviews have missed it, or a later one of its run has been published. A restore leaves out those that were removed, and takes the latest of the rest.

**Cost.** A name that is unpublished and published again and again has an entry on each node for each time, until two reviews have passed.

**Test.** `test_a_slow_publisher_makes_nobody_forget_a_later_edition` in `tests/names/test_published_under_faults.py` fails without the fix.

**Attacked.** A tester reran the first case, which passes, and saw the test fail without the fix. Of 9,000 lost names all were known after a restore, and exactly the right 5,000 after 4,000 were unpublished and the registry was lost again. The fix brought a new fault, three times of three: a lost edition that was replaced while the names were unsettled stays remembered, and a restore brings its name back after an `unpublish` (bug 601).
