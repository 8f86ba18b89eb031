# Bug 1041: `drain` returned when only the drained node knew of the hand-over

**How it showed.** With `--copies 1`, the other hosts lost the registry, and one host was drained and stopped. The registry's disk was lost, and `restore --without` brought back a view in which the drained host was the only keeper. The values were lost, though another host had every byte.

**Found by.** A tester of the operator's tools.

**Cause.** The drain ended as soon as its own node's view named it in no group. That node had written the view, and had nothing more to say to the others, so they never asked for it.

**Fix.** The node then sends each member `CatchUp`. That waits for its view, so a member that lacks the registry asks the sender for it. The drain ends once every member that is heard from has the view, and at least one that is staying does.

**Cost.** A drain takes about 0.1 s more, and a few seconds beside a host that has just fallen silent or lost the registry. It waits while no staying member answers. There is a new message, in wire version 33.

**Test.** `test_a_drain_that_only_its_own_host_could_record_outlasts_the_registry` in `tests/test_unnoticed_rollbacks.py` fails without the fix.
`a_view_has_spread_once_all_that_answer_have_it_though_they_lack_the_registry`, in `crates/protocol/tests/hosts/links.rs`, has the silent hosts.

**Attacked.** A tester reran the first script, which passes, and saw the new Python test fail on the old code; no existing test was changed. In one run on five hosts, a drain beside a paused member, a repeated drain, and two drains at once beside a killed member all ended within 2.4 s, and the published value was read after the three drained hosts were killed. The Rust test and the documents were only read, and one-way cuts and a restore in the middle of a drain were not tried.
