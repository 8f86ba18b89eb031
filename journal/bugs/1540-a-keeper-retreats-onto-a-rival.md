# Bug 1540: a keeper retreated from the members' history onto one cut-off host's

**How it showed.** A keeper joined again, and three of four members heard of it. The registry went back to before that, and they all stalled. The fourth, which had been paused and cut off, built on the backup and expelled them.
When the cut healed, the keeper joined that host, and discarded a value that another member's worker held. `restore --without` the fourth was then refused, and keeping the three meant losing the keeper's checkpoint.

**Found by.** A tester of the fix of [bug 1150](1150-a-keeper-that-joins-unheard.md), which caused it. It was never released.

**Cause.** The keeper asked only the members of the view in the registry. So one host that had expelled all the others spoke for them.

**Fix.** It retreats only when it is alone in its history. Every other host of its own view and of its former one, absent keepers too, must have testified to a view of the other history. And it forgets its former view as soon as one member has heard of its join.
Both only forbid retreats, and a keeper that does not retreat stays stalled with all that it has.

**Cost.** More of bug 1150 is left. Keepers that joined together no longer retreat: one could go while another had to stay, and an operator who then chose their side would lose the first. Nor does a keeper retreat while a host that it knew is silent or has ended.
The two tests of keepers that joined together are now expected to fail.

**Test.** `a_keeper_does_not_follow_one_host_that_has_expelled_the_rest` and `a_keeper_does_not_leave_another_that_joined_with_it`, in `crates/protocol/tests/hosts/retreats.rs`, fail without the fix.

**Attacked.** A tester reran the case that first showed the bug, twice with one copy and twice with two: no keeper retreated, and nothing was lost. A lone keeper still retreated and gave the right names afterwards, and one whose fellow keeper was paused stayed stalled while the value was served by the other on its return. The new Rust tests were not run.
A tester reran the first case with one copy and with two; no keeper retreated, and nothing was lost. The first case of bug 1150 still passes. Reading the new rule gave no way round it, and no new faults were tried.
