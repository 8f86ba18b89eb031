# Bug 864: a namesake struck a member that answered its peers, but lacked the registry

**How it showed.** Two namesakes started, as in [bug 743](bug-743-a-namesake.md), while the two members with their addresses could not reach etcd for 4 s. Both members exited, and 20 of 60 saved values raised `ValueLost`.

**Found by.** A tester of the fix of bug 743.

**Cause.** The joiner went by the other's lease alone.

**Fix.** A member that is consulted also says which members answer it. A joiner that watches a lease does not join while any says that of its rival, and asks those again each second. The word of one that has fallen silent no longer counts.
Members try each other even when idle, so all soon doubt a host that is dead or paused. A joiner with its predecessor's seat and `.members` file watches nothing, as before.

**Still open.** Nobody has a link to a host that has been expelled, as one is after 30 s without the registry, and a lone member has nobody to speak for it. A namesake that starts then, or is still waiting, has it taken for dead.
Untried: the members could dial that address, as they do for `expel --dead`.

**Cost.** A node on another machine that replaces a host which fell silent a moment ago joins after up to 5 s, where it was 2 s. If a member has not heard that the host is doubted, it waits for as long as that lasts, or until the expulsion.
A member's answer has one more field, in wire version 32.

**Test.** `a_namesake_leaves_a_member_that_answers_its_peers_and_lacks_the_registry`, in `crates/protocol/tests/hosts/replacements.rs`, fails without the fix.
`a_namesake_leaves_a_host_that_has_lacked_the_registry_until_it_was_expelled` is expected to fail.

**Attacked.** A tester reran the first case, and it held; the new test fails with the fix taken out. Two members that lacked the registry for up to 25 s were left alone in six more runs: with namesakes that started early or late, witnesses that were paused or restarted in turn, and a member that was itself paused for 1 or 2 s. True replacements of two dead hosts joined in 3.2 s, also with a witness paused. The open part was only read, and the fix that its page calls untried looks possible.
