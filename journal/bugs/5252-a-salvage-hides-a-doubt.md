# 5252: a salvage hides a doubt

**Found by** a model that tried to break [salvage](../decisions/salvage.md), by reading it.

**How it showed.** After a forced recovery, `lookup` and `save` fail until the operator accepts that changes may be lost. A salvage on a member wrote those names and exited with 0.
If the hosts that were left out had come back frozen, they answered, so it did not even list them as silent, though they may have had later names.

**Fix.** The command asks for the status meanwhile, and warns of a doubt and of each frozen node. It still writes the save, since that is when one is most wanted.

**Test.** `test_it_says_when_the_names_are_in_doubt` and `test_a_member_salvages_from_a_frozen_node_which_stays_frozen`, in `tests/saves/test_salvage.py`.
