# Bug 1541: an expelled keeper restored beside a live member that it had never heard of

**How it showed.** A keeper read of its expulsion, and was paused. A new host joined and published, the old member died, and the registry was emptied. `restore --without` the old member succeeded on the keeper, and then on the new host too.
The keeper was left stalled in a history of its own, and its checkpoint could not be read unless the new host's side was given up.

**Found by.** A tester of the fix of [bug 1443](1443-an-expelled-keeper-cannot-restore.md), which caused it. It was never released.

**Cause.** A member learns of a newcomer when that dials it. Nobody dials an absent keeper, and its restore asks nobody.

**Fix.** A stalled member **hails** each absent keeper of its view, about once a second. A restore on an expelled host listens for 4 s before it writes anything. If it is hailed it is refused, and names the member to run it on.

**Cost.** Such a restore takes 4 s longer. A stalled member makes a connection a second to each absent keeper. The handshake has one more purpose, in wire version 33.

**Given up.** The newcomer may be paused, or cut off from the keeper or from the registry. The keeper then sees exactly what it sees in bug 1443, where it must restore or lose its copies, so no rule on that host can be right in both.
That fix stays, since this needs all of its faults and two more. The command now says that any host which has joined since must be gone too. Neither side is erased, but the operator has to choose one.
Not tried: letting the keeper [retreat](1150-a-keeper-that-joins-unheard.md) from its own restore. It would have to believe hosts that it has never been with, and less than that caused [bug 1540](1540-a-keeper-retreats-onto-a-rival.md).

**Test.** `test_but_not_beside_a_member_that_it_has_never_heard_of`, in `tests/test_operators_and_lost_registries.py`, fails without the fix. `test_nor_beside_one_that_is_paused` is expected to fail.

**Attacked.** A tester reran the case that first showed the bug three times, once after the member had been stalled for 15 s: the keeper's restore was refused, and nothing was lost. With the new member paused, or cut off from the keeper, the cluster still forks, as this page says; before the fix of bug 1443 the cut-off case lost nothing. The new tests were not run.
A tester reran the first case twice, and nothing was lost. Nine runs had restores that overlapped: on two expelled keepers, twice on one, and on a keeper and a newcomer that had published or unpublished. None lost a name or brought one back. A slow registry was not tried, and the new tests were not run with the fix taken out.
