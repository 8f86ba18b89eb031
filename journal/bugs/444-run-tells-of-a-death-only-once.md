# Bug 444: `moorings run` gave up telling of a node's end

**How it showed.** One node of two was killed while the other was paused for 18 s. The dead one stayed an absent keeper, so every lookup and ticket call timed out for the rest of the job. It breaks promises P6 and P12.

**Found by.** A tester of the operator's tools.

**Cause.** The launcher ran `moorings expel --dead` again only if the registry had not answered. Any other failure was final: a node that was paused, cut off, or between two memberships.

**Fix.** It asks again each second, until the command succeeds or the node knows no such keeper. On one machine it asks each node in turn, and one death does not hold up the news of another. Across hosts each supervisor asks its own node, for as long as that runs.

The order names an address, and must never strike a later node there. So the launcher also stops once anything accepts a connection at that address, as a paused node still does. Such a node replaces the old one by itself.

**Cost.** None.

**Test.** `test_a_death_is_told_again_if_the_other_node_was_paused`, in `tests/launching/test_run.py`, fails without the fix. `test_a_death_is_not_told_again_once_another_node_has_that_address` is beside it.

**Attacked.** A tester reran the first case, and saw the test fail on the code before the fix. In six more jobs, on one machine and with supervisors, one or two nodes were killed while all the others were paused, cut off from the launcher, or both, for 18 to 40 s. Each death was settled within 20 s of the fault's end, and the published value was read. The guard for a later node at the same address was only read.
