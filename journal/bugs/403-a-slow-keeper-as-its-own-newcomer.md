# Bug 403: an owner named a slow keeper as its group's newcomer, and crashed with the last copies

**How it showed.** A host with a slow link restarted, and was being refilled when its owner was paused for 3 s. It became a keeper that lacked a value. The owner's node then
panicked on a malformed view, and the value raised `ValueLost`. With three copies the next owner could panic in the same way.

**Found by.** A tester of the core.

**Cause.** A keeper that is slow and lacks a value is unfit, so the owner looks for a newcomer. It left only the fit keepers out of that search. Every other kind of unfit keeper
happened to be left out for another reason. This one was chosen if it was alone in its rack, or there was no other candidate.

The simulator missed it because its driver never told a node that a peer was slow, or that a repair had stalled. Each had only tests of its own, so no test had both.

**Fix.** No keeper is a candidate. With no other, the group waits for the slow keeper's pull. A view that is asked to name a keeper as the newcomer names nobody.
The simulator's `--slow` now gives both inputs. Its oracle lets a keeper lack a value whose repair has stalled there, as it does a damaged one, until the hosts are healthy.
It still never calls `suspect`, `shun` or `spilled` in a trial.

**Cost.** None.

**Test.** `a_slow_keeper_that_lacks_a_value_is_not_named_as_the_newcomer` and `a_view_names_no_keeper_as_the_newcomer_if_it_is_asked_to`, in `crates/protocol/tests/unreadable.rs`, fail without the fix.
So does seed 126 of `--slow --ambush --actions 1000`, which `slow_hosts_whose_repairs_stall_harm_nobody` runs.

**Attacked.** A tester reran the case in its four forms, and in four more with an aimed put or a fourth host that joins. No node ended, and the value stayed. Thirty random churns with slow links, cuts, pauses, drains and kills, through 5,315 views, lost nothing, and neither did three runs each of the two seeds that had hit this bug. With only the owner's half of the fix taken out, the tests run for ever instead of failing.
