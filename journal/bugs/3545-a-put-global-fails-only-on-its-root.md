# Bug 3545: a wrong `put_global` succeeds on every rank but its root

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a root with no tile gives `put_global` another fill value, or the tiles are different records of one size. The other ranks' calls succeed, though no array is made, and the team ends. It passes if the fill values agree.

**Promise.** After wrong arguments in `put_global`, the call has failed on every rank, and they may go on.

**Cause.** `_teams._array` makes these two checks on the root alone, after rank 0 has answered every rank.

**Fix.** If the tiles are records, or the root has a fill value and no tile, rank 0's answer is conditional. The other ranks then wait for the root's verdict, which it sends as its own call ends. A refusal so reaches all, and the team goes on.

**Cost.** One more message to each rank in those calls, which now wait for their root.

**Test.** `test_a_roots_wrong_fill_value_fails_the_call_on_every_rank` in `tests/arrays/test_teams_ending.py`, and the tests after it.
