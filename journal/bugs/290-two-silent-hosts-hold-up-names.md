# Bug 290: two silent hosts hold up calls about names that they never kept

**How it showed.** `moorings check --published 20 --faults isolate-two,lose-two` failed, with eight waits that no fault explained. All else held.
With two of six hosts cut off, `published` and a `lookup` of an unknown name waited on the other four, and raised `Unavailable`. The registry was sound. With `--copies 1`, one silent host is enough.

**Found by.** The developer of [bug 25](025-short-rollback.md)'s fix, and then a tester of it.

**Cause.** That fix calls a name unknown only if at most one member is silent, since two could keep an edition that the registry has lost.

**Fix.** A change is confirmed only once [a quorum](025-short-rollback.md) has been told of the renewal that followed it. So any quorum that is heard shows whether the registry has lost one, and the keepers are not needed. The judge is unchanged.

**Cost.** A call still waits up to about 2 s for a group's keepers, until they are known to be silent. A record that somebody deletes by hand, with the leases left as they were, is noticed only if a keeper of it answers.

**Given up.** Without a quorum calls still raise `Unavailable`, until the silent hosts are back or expelled. Neither [the promises](../../testing/check/README.md#what-counts-as-an-explanation) nor the judge excuse that.
But the registry may have gone back, and those who are asked can't see whether it has.

Half of the hosts are silent, and one of them has the first address. Call them A, and the rest B.

1. A is cut off from B, and publishes a name. The registry goes back to before that, and B is asked for the names.
2. A is paused, and nothing else happens.

B and the registry are the same in both. So B can answer only if A could not have published. One of the two calls must wait: to let both halves read would stop every `publish` on both, even on two hosts with one silent.

The first of three hosts, A, is silent, and B restarts. B has no vote and A wins the tie, so even a `publish` fails. Before the quorum it succeeded.

1. While C is cut off, A and B go on to a new view, and confirm a `publish`. The registry and B's disk go back to before that. A is paused, and B restarts.
2. A is paused, and B restarts.

B, C and the registry are the same in both, so B's file can't give it a vote: an old one looks like a new one. In the first, a `lookup` would give the older object.
And a `publish` would leave confirmed objects in two histories, of which a restore can keep only one. Since [bug 350](350-expelling-one-of-a-quorum.md), the same reason holds up reading when A is any of the three, or B has died.

**Test.** `test_two_silent_hosts_of_five_hold_up_no_list_of_names` in `tests/test_old_registry.py`.
`test_two_silent_hosts_of_four_hold_up_no_list_of_names` and `test_a_restart_beside_one_silent_host_of_three_holds_up_no_publish` show what is left.

**Attacked.** A tester saw the first test fail without the fix, and showed both open cases on real nodes. Neither shows if the first host answers. The fix also let through a wrong list, which is part of [bug 350](350-expelling-one-of-a-quorum.md).
A later tester only read both arguments for giving up, and agrees with them. In each pair of histories those who are asked see the same, and the right answers differ. The second rests on a host's disk going back, which the promises allow.
