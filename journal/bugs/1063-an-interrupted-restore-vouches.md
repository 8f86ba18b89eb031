# Bug 1063: an interrupted `restore --without` made the next one ignore an `unpublish`

**How it showed.** With three copies on three hosts, one was cut off while a name was unpublished. The caller's node died, and the registry was emptied. A restore on the cut-off host, without both others, was interrupted once it had written the names.
The cut healed, and a restore with the surviving witness succeeded. `published` listed the name, and `lookup` raised `Unavailable`, saying that the object had been freed. Without the first command the name stays gone.

**Found by.** A tester of the fix for [bug 740](740-a-failed-command-strikes-later.md), by reading. It was then shown on real nodes.

**Cause.** A restore vouched for each name that it wrote, before it expelled the hosts that it left out. By the rule of [bug 513](513-a-failed-unpublish-strikes-later.md), no earlier removal counts against that.
The first restore had to hear a keeper of every group, and the `unpublish` had to be of the view that it knew. Had it ended, the name would have been back too, as in [bug 305](305-unpublish-without-its-keepers.md).

**Fix.** A restore that leaves members out of a damaged registry first writes the names without vouching for any. It then expels those members, and goes over the names again to vouch, before it lets the nodes go on.
Once it has expelled them it no longer looks at its command. So one that is interrupted earlier leaves their word standing, and one that is interrupted later runs to its end.

If its node dies just after it has vouched, the name is back and those hosts are expelled, as if it had ended. On a registry that looks sound it vouches at once, since readers are not waiting.

**Cost.** Such a restore reads all the names twice, and writes twice those that it changes.

**Test.** `test_a_restore_that_was_interrupted_undoes_no_unpublish` in `tests/test_unnoticed_rollbacks.py` fails without the fix.

**Attacked.** A tester saw the new test pass, and fail on the old code. A restore was then held between the expulsion and its second pass, once each while its node was killed, a member was paused, the registry was emptied again, and nothing happened. After the next restore, all three names had their last editions, three that were unpublished stayed gone, and the host that was left out was a member. A command that fails in the second pass has already marked that host's lease as expelled, and its error says only to try again.
