# Bug 441: `status` and `ls` left out the values of a host that was a view behind

**How it showed.** One host of three could not read the registry for a few seconds, and another was restarted. `status` showed all three up, half of the values, and "0 values short of a backup".
A rolling restart that waited for that line went on, and lost 15 saved values of 30.

**Found by.** A tester of the operator's tools.

**Cause.** Each node described groups by its own view. A survey waited half a second for the views to agree, and then added up whatever it had. By the old view the dead node owned those groups, so nobody described them.

**Fix.** Shares are added up only if all go by one view. After that half second the asker fetches the newest from the node that has it, and sends it with the question (`protocol/node/description.rs`).
A node that is behind can go by it, since no view makes a node a keeper before it has the values. One that is ahead says whether it has since given up a group that it is to describe, and the survey then takes a newer view.
A member that the asker has yet to hear of is late.

**Cost.** While views differ, a look takes two more rounds and sends each node a view. `status`, `stats()`, `ls` and `why` raise `Unavailable` if eight views in a row are overtaken so. The questions have changed, in wire version 31.

**Test.** `tests/membership/test_log.py`. Without the fix, the restarted host and the third count no value at all. No test has a node that is ahead give up a group.

**Attacked.** A tester reran the first case: `status` now counts all 30 values, and never says that none is short while the host is behind, so the script's wait for that runs out. Two of the test's three cases fail on the code before the fix. On five real nodes, through 35 restarts and 22 drains with one or two hosts kept from the registry, each of 6,972 answers by `status` and `ls` counted all 50 values once. Only a node that was being restarted gave an error.
