# Bug 290: two silent hosts hold up calls about names that they never kept

**How it showed.** `moorings check --published 20 --faults isolate-two,lose-two` failed, with eight waits that no fault explained. All else held.
With two of six hosts cut off, `published` and a `lookup` of an unknown name waited on the other four, and raised `Unavailable`. The registry was sound. With `--copies 1`, one silent host is enough.

**Found by.** The developer of [bug 25](bug-025-short-rollback.md)'s fix, and then a tester of it.

**Cause.** That fix calls a name unknown only if at most one member is silent, since two could keep an edition that the registry has lost.

**Fix.** A change is confirmed only once [a quorum](bug-025-short-rollback.md) has been told of the renewal that followed it. So any quorum that is heard shows whether the registry has lost one, and the keepers are not needed. The judge is unchanged.

**Cost.** A call still waits up to about 2 s for a group's keepers, until they are known to be silent. A record that somebody deletes by hand, with the leases left as they were, is noticed only if a keeper of it answers.

**Still open.** Without a quorum calls still raise `Unavailable`, which neither [the promises](../docs/promises.md#what-counts-as-an-explanation) nor the judge excuse.

- Half of the hosts are silent, and one of them has the first address. Only one half may answer, or [bug 25](bug-025-short-rollback.md) is back.
- The first of three hosts is silent, and another restarts. That one has no vote, and the silent one wins the tie, so even a `publish` fails until it is back or expelled. Before the quorum it succeeded.
  A node whose file shows that the registry has not gone back might keep its vote. That has not been tried.

**Test.** `test_two_silent_hosts_of_five_hold_up_no_list_of_names` in `tests/test_old_registry.py`.
`test_two_silent_hosts_of_four_hold_up_no_list_of_names` and `test_a_restart_beside_one_silent_host_of_three_holds_up_no_publish` show what is open.

**Attacked.** A tester saw the first test fail without the fix, and showed both open cases on real nodes. Neither shows if the first host answers. The fix also let through a wrong list, which is part of [bug 350](bug-350-expelling-one-of-a-quorum.md).
