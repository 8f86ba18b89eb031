# A second reading of the ready line, bundles, stripes and fused sends

A model that wrote none of these changes judged each changed fault test, and read the code for loss, early frees, wrong bytes, leaks and hangs.
The repairs named here are its own, and nobody else has checked them. A verdict is from reading, unless it names a run.

## Weaker, and repaired

| change | what was lost | repair |
| --- | --- | --- |
| "Repeat the cancelled receives until enough were cancelled" | Its `return` stood above the check for leaks, which never ran. The repetition is right: every round must deliver everything. | The `return` is last. It passes. |
| "Judge groups whole only once dead members have been expelled" | One dead member put off the verdict on *every* group, so a late repair elsewhere could pass. The oracle bounds that wait only if no other member is lost and one is older. | Only a group with no live keeper has more time, and the wait has its own limit. |
| The ready line waits for repairs | The nodes of `tests/network.py` had no `--print-joined`. So a restart in `test_detours.py` and one in `test_restarting.py` waited for repairs before the test went on. | They have the flag. Both pass. |
| Bug 1810's test left the simulator | Its seeds, 1076 and 1449, were run nowhere. | They are in `failed_seeds.txt`. Seeds have been reshuffled since, so the new test is the real guard. |

## As strict, or rightly changed

| change | why |
| --- | --- |
| `restart(repaired=False)`, and `--print-joined` in both checkers | They return when the old line came. |
| `test_restarts_in_turn_lose_nothing_if_each_waits_for_the_ready_line` | Stricter: no wait for `status`, both signals, open tickets, values from every host. |
| Bug 1810's new test | It was run with `long_stranding` at zero, and fails. In 40 cuts, a host that really was stranded was expelled at the same times with and without the fix: 30.1 to 31.9 s. |
| "Judge word of damage by when the confirmation was sent" | Wider, and right. A link keeps order, so word of damage can't overtake a `Synced` that is queued. One queued after the finding is not excused, nor is an owner that had heard. |
| The transport's faults, once for each stripe | The same share of the value, and the same bounds. The withdrawal now waits until every stripe has begun, which is a narrower promise for 4 to 64 MiB. |
| A `flush` in `test_a_message_that_gets_no_nearer_to_its_room_lets_puts_go_on`; the filling of the doomed backup in `test_slow_hosts.py` | Each makes sure of the set-up. The demands are the same. |
| The checker's judge | Only stricter: a pause of 30.1 s must expel, and neither a rolling restart nor one rack explains a loss. Its new scenes run only in the audit. |
| A sent put may end with its worker | Only if its receiver has gone too, so nobody could have the value. |
| `died_out` and `recoveries`, in place of `cut_short` and `is_last_to_vote` | Stricter, with the same bounds. The new test of recoveries has no bound on `died_out`. |
| Open tickets after a recovery that went back | Narrow: all of the group's latest keepers died. But it lets an ended ticket load again, which the manual's page on recovery does not say. |

## One fault

A put that was sent and then failed raised another failure's error at its receiver: `StoreFull`, where its sender had `NotSaved` for a drain.
The id was `serial * 5 + cause`, cut to 40 bits, and serials start at 39 random ones. That was right while there were four causes.
The Python test of it failed in 3 runs of 6. The cause now has three bits to itself, and that test passed 10 of 10.

## Tried, and found right

- About 12,000 puts, `put_async` calls and drafts, of sizes on each side of every threshold from 1 byte to 24 MiB, held only by open tickets, through 87 kills that each waited for the ready line. No fetch was wrong, and none said that its value was lost.
- Fused sends of empty values, nests and carried handles, forwarded, in long bodies, from a sender that exits in three ways, and from an event loop that ends. Nothing leaked.

## Only read

No fault was found in long reports, sliced release, `Step::Succeed`, gathered barriers, link records, wakers, short turns, `--poll` or C's requests. Two doubts are untested:

- A fetch of a value whose repair is in a bundle shares that pull, which heeds no change of sources. If the source is silent, the fetch can wait 1.5 s.
- Only a host that applies the `Recovered` entry itself notes the lost views. One that starts from a snapshot does not.
