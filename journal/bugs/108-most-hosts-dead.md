# Bug 108: when most hosts died, nobody was expelled and nothing was freed

**How it showed.** Three hosts of five were killed. The network and the registry were well, but their workers were never expelled, `watch` reported nothing, and what they had held stayed for good.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A node that saw most leases stand still took it for a fault of the registry, and excused them all.

**Fix.** It excuses only those that still answer on their links, which is what a fault of the registry looks like. A host that neither renews nor answers is silent, however many others are.
A node whose own requests fail still expels nobody, and nor does a job that is suspended whole.

**Cost.** In a partition that leaves the registry with the smaller side, the larger side's workers are now expelled after 30 s, where they used to wait for it to heal. So are those of most hosts,
if these are stopped while one runs on. No saved value is lost by that. The documents used to say that a minority expels nobody, which can't hold together with expelling every worker that is silent for 30 s.

**Test.** `a_minority_expels_the_rest_when_they_have_been_silent_for_as_long_as_any_host`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix.

**Checks replaced.** Five demanded the bug.

- `a_minority_expels_nobody_unless_an_operator_says_so` paused the majority. Its successor cuts the majority from the registry, demands the same, and catches the flaw `ExpelInMinority`.
- The simulator's "a minority expelled" now applies to a node that nothing has kept from answering. It still catches that flaw.
- The model of leases has no links, so its paused hosts never answer. It forbade a minority to expel them, and now demands that a host which was never troubled does. It still forbids any expulsion before 30 s.
- `test_a_node_among_the_dead_members_of_an_old_cluster…` demanded the advice to expel them by hand. It now demands that they are expelled unasked, and that `status` then offers `--dead` for each.
- `test_every_call_about_a_ticket_gives_up_and_leaves_nothing` paused two hosts of three to keep them from being expelled. It now cuts two of four off, and asserts the same.

**Attacked.** A second reader suspended and resumed five nodes one after another, and nobody was expelled. But while most hosts lacked the registry, one of them was expelled for a pause of 29 s, because its excuse left it only about 10 s.
In that state a host's 30 s now count from its last renewal or acknowledgement. `a_pause_of_29_seconds_is_survived_while_most_hosts_lack_the_registry` fails without that.

Four hosts were also put through a rollback with every choice of restarts and pauses of 45 s. No store was wiped. But if all who know better are paused for that long, nodes that start with no `.members` file
now expel them even as a minority, and run on while those stall. That widens what is still open of bug 20.

The five replacements were read, and each demands what the new rule allows and no less, except the simulator's, which excused a minority for any host that had some trouble since its last renewal. It missed this
fault, which the new test covers. The model no longer catches `ExpelInMinority`, and the host test and the simulator do.

A third reader tightened that excuse. A minority may now expel a running node only if, for over 29 s on end since its last renewal, it was paused, cut off from the very node that marks its lease, or among mishaps.
A cut or a mishap counts for 4 s more, for the link to connect again. With the first fix's rule put back by hand, 14 of seeds 0 to 7,999 with `--ambush` fail this check, the first being seed 8.
