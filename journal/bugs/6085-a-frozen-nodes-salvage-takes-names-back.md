# Bug 6085: a frozen node's salvage takes a live run back

**Found by.** A model that tested saves and the operator's tools.

**How it showed.** After a forced recovery the run went on from day 10 to day 20. The hosts that were left out froze. By the manual's steps their salvage was loaded, which took `state` back to day 10, freed day 20, and revived a removed name.

**Cause.** A salvage took another table's names only if that had all of the asker's entries. A frozen node has as a rule applied an entry that the recovery lost, so it took its own names for the latest.

**Fix.** A generation outranks all that it comes from. What only the lost one says goes to `aside-000001`, whether or not the node has frozen yet, and whether or not it holds a last copy. See [what a salvage takes](../decisions/what-a-salvage-takes.md).

**Test.** `test_a_frozen_nodes_salvage_does_not_take_the_live_cluster_back` in `tests/membership/test_recovering_the_log.py` failed before. `test_with_force_the_last_copies_are_salvaged` demanded the lost generation's names in the main save. It now demands the live cluster's there, and exactly the changed ones in the aside.

**Cost.** Changes that a recovery lost take a second load, by path. If the lost generation had freed a value that the live cluster still names, the salvage now says so and exits with 3.
