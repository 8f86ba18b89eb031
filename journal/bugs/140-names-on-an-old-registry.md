# Bug 140: on an emptied registry a live worker's name was "gone", and was given to another

**How it showed.** A second reader's audit emptied the registry. While the nodes were stalled, `send` and `watch` raised `PeerGone` for the
name of a live worker, and `connect` gave that name to a second one. Both kept it after the restore.

**Found by.** A second reader of the fixes for an old registry.

**Cause.** Workers' names were read and claimed without asking whether the registry had gone back.

**Fix.** As for published names, a read counts only if the node is not stalled, and its lease, read afterwards, is as high as it has seen.
A claim checks that between its read and its swap. A name is called free, or its worker gone, only after [a hearing](025-short-rollback.md) of the members. Each says whether a worker of its own has the name,
and which workers of other nodes have claimed it. A quorum must be heard, which is most of them or the half with the address that sorts first, and so must any node that is said to have such a worker. A claim is put to the members before it is made, and renews its node's lease, as a publish does.

At first any half would do, and a tester had two hosts that were cut off from each other give one name out twice.

At first a take-over needed no quorum. If its host was cut off, and the registry lost just that moment, the old worker could still publish. Now it waits for a quorum before it writes anything, and returns only once one knows of its renewal.
The old worker's `publish` hears a quorum too, and so learns that the registry has gone back. The old worker's own host need not answer.

A tester of that fix found three faults in it.

- **Bug 552**, which it caused. A host lost its quorum just after its swap, had the name for 10 s, and gave it back. The old worker was `Refused` all that time, and then had its name again.
  Such a take-over is no longer given back. If no quorum returns, the `connect` still raises `Unavailable`, but the name is left free and the old worker is told, so the refusals were true.
- **Bug 555.** Hosts that had joined while most were silent made up the quorum. The hearing before the swap now gives them no vote, as for any other `connect`.
  So a cluster of two still counts as two when hosts join beside a silent one, and what is given up below applies to it.
- **Bug 551.** Of three hosts, the one that was told restarted, and made a quorum with the old worker's. A named worker's `publish` and `unpublish` now count the members from before a departure, by the rule of [bug 350](350-expelling-one-of-a-quorum.md).

**Given up.** In a cluster of two, the second host takes a name over alone. If it is cut off from the first, and the registry loses just that moment, the old worker keeps the name and can publish. The new one's node stalls, and is expelled.
To the first host, that is the same as a cut with no take-over, in which the old worker must go on. To the second, it is the same as a first host that has lost power, from which `replace` is promised to take the name.
`test_a_take_over_on_the_second_of_two_hosts_outlives_a_rollback` in `tests/test_unnoticed_rollbacks.py` shows it.

**Cost.** One more read of the registry for each claim, and for each lookup of a name that the node does not remember. During a stall they wait or raise `Unavailable`.
A named `connect` takes two round trips to the members and a round of membership. While no quorum answers, as on the second of two hosts until the first is expelled, one without `replace` raises `Unavailable`, and so does a call to a name that nobody has.
With three hosts or more, one with `replace` also waits for a quorum, and raises `Unavailable` after 10 s. On such a host no published name could be read or changed before, either.
If it loses the quorum after its swap, the name may be left with nobody. Messages that were sent to the name meanwhile are lost, and `flush` raises `PeerGone`. Of three hosts, with one dead and one silent, it is refused too.
A named worker's `publish` and `unpublish` wait while a silent member has not renewed its lease since a departure, and no quorum of the members before that answers.
A worker keeps its name, against a `connect` without `replace`, if its successor's node died before announcing the take-over.

**Test.** `test_a_workers_name_is_neither_unknown_nor_free_until_the_restore` in `tests/test_old_registry.py`. `test_losing_only_the_moment_of_a_claim_frees_no_name` and `test_a_lost_claim_frees_no_name_though_its_host_is_silent` are there too.
`test_two_hosts_that_are_cut_off_from_each_other_give_a_name_out_once` is in `tests/test_unnoticed_rollbacks.py`, with `test_a_take_over_on_a_host_that_is_cut_off_outlives_a_rollback`
and `test_a_take_over_waits_for_a_quorum_but_not_for_the_old_workers_host`. Four tests [were changed](../runs/test-changes.md) for that. `tests/test_take_over_quorums.py` has a test for each of bugs 551, 552 and 555.

**Attacked.** A second reader read the fix, and ran its tests under load.
A tester made 400 named connects at once on six real nodes, and none failed or took over 1.6 s. Of twelve that raced for one name, exactly one won in each of 8 rounds, and so of eight that raced with `replace`, in 30 rounds.
Under [one fault at a time](025-short-rollback.md) no connect failed. In a rolling restart, three sends to an unused name raised `Timeout` in place of `PeerGone`, with half a second allowed. The tester showed the two halves.
Another tester saw the test of the two halves fail without the quorum, and still had a name given twice once one of a quorum was expelled, which is [bug 350](350-expelling-one-of-a-quorum.md). That tester only read what is given up, and agrees.
A later tester tried take-overs with hosts out in eight ways: with a quorum they took 2.2 s at most, and without one they raised `Unavailable` after 10 s, whatever the `timeout`, and left the holder its name. The changed tests are as strict: three still fail when the code that they guard is taken out and the fourth on the code before the fix, though no test of this fix fails without the second check for a quorum, after the swap. The old worker can still publish in a cluster of three if the one host that was told restarts (bug 551), or if newcomers made up the quorum (bug 555). A quorum that is lost just after the swap has the holder refused for 10 s, by a take-over that then fails, which is bug 552 and came with this fix. The mends for these three are above, and came after this attack.

**Attacked again.** A last tester ran named workers that published, unpublished and took names over on two to four hosts, while one host was killed, restarted, paused or cut off. In 10 such runs no named `publish` failed or waited where an unnamed one did not. It takes two faults: with one host paused and another restarted, a named `publish` waited 27.5 s for the expulsion, in 2 runs of 3, which is the recorded cost. A take-over that was cut off just after its swap left the old worker `Refused` from then on in 3 runs of 3, though its `name` changed only when the other host was expelled or restarted. The scripts of bugs 551 and 555 pass; that of bug 552, and one variant of 551's, expect what the mends now forbid.
