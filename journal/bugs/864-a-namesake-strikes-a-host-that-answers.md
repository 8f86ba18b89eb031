# Bug 864: a namesake struck a member that answered its peers, but lacked the registry

**How it showed.** Two namesakes started, as in [bug 743](743-a-namesake.md), while the two members with their addresses could not reach etcd for 4 s. Both members exited, and 20 of 60 saved values raised `ValueLost`.

**Found by.** A tester of the fix of bug 743.

**Cause.** The joiner went by the other's lease alone.

**Fix.** A member that is consulted also says which members answer it. A joiner that watches a lease does not join while any says that of its rival, and asks those again each second. The word of one that has fallen silent no longer counts.
Members try each other even when idle, so all soon doubt a host that is dead or paused. A joiner with its predecessor's seat and `.members` file watches nothing, as before.

Nobody has a link to a keeper that has been expelled, as one is after 30 s without the registry. So a member that is consulted tries the address of each absent keeper, and speaks for it until a try finds that its store is not there (`absentees.rs`).
The joiner goes by the store and not the id, so that a rival which joins again is still spoken for. A host that is expelled and keeps nothing any more is in no view. Its address is free, and nothing is lost with it.

**Given up.** A member that lacks the registry is still taken for dead if no other member can speak for it, as when it is the only one. No fix is possible. A node starts with that address, and finds only itself there.

1. The member runs on another machine, and lacks the registry.
2. It ran on this machine, which has crashed and booted again.

The node sees the same view, the same still lease and nobody to ask, for as long as it cares to wait. The first needs it to stay out. The second needs it to join, as a restart is promised to do.

**Cost.** A node on another machine that replaces a host which fell silent a moment ago, or an absent keeper whose address does not answer, joins after up to 5 s, where it was 2 s. If a member has not heard that the host is doubted, it waits for as long as that lasts.
A member's answer has one more field, in wire version 32. While it is being consulted, a member dials each absent keeper up to twice a second.

**Test.** In `crates/protocol/tests/hosts/replacements.rs`, `a_namesake_leaves_a_member_that_answers_its_peers_and_lacks_the_registry` fails without the first part of the fix.
`a_namesake_leaves_a_host_that_has_lacked_the_registry_until_it_was_expelled`, `so_does_one_that_was_already_waiting` and `a_silent_absent_keeper_is_replaced_from_another_machine` fail without the second.
`a_namesake_leaves_a_lone_member_that_lacks_the_registry` is expected to fail.

**Checks replaced.** One, as [the list of changes](../runs/test-changes.md#a-namesake-of-an-expelled-host-bug-864) says. Its old scene, in which the expelled host keeps nothing, now has a different demand: that nothing is lost.
The old demand, that the namesake leaves that host alone, is still not met there.

**Attacked.** After the first part, a tester reran the first case, and it held; the new test fails with the fix taken out. Two members that lacked the registry for up to 25 s were left alone in six more runs: with namesakes that started early or late, witnesses that were paused or restarted in turn, and a member that was itself paused for 1 or 2 s. True replacements of two dead hosts joined in 3.2 s, also with a witness paused.

**Attacked again.** After the second part, a tester reran the first case: the namesakes stayed out and all 60 values were read. With five witnesses and a third absent keeper paused, four replacements of dead absent keepers and four of dead members each joined in about 2.1 s, with `--expel-after` 3 and 3600, and the paused keeper's value was read afterwards. A namesake of a live absent keeper was not run on real nodes, and the new tests were only read. The tester agrees that a lone member's two cases can't be told apart by the joiner, as long as a restart must join without an operator's word.
