---
topic: The replicated log
summary: "Verdicts on the changed fault tests, and one fault in fused sends."
---

# A second reading of the ready line, bundles, stripes and fused sends

A model that wrote none of these changes judged each changed fault test, and read the code for loss, early frees, wrong bytes, leaks and hangs.
The repairs named here are its own, and nobody else has checked them. A verdict is from reading, unless it names a run.

## Weaker, and repaired

| change | what was lost | repair |
| --- | --- | --- |
| "Repeat the cancelled receives until enough were cancelled" | Its `return` stood above the check for leaks, which never ran. The repetition is right: every round must deliver everything. | The `return` is last. It passes. |
| "Judge groups whole only once dead members have been expelled" | One dead member put off the verdict on *every* group, so a late repair elsewhere could pass. The oracle bounds that wait only if no other member is lost and one is older. | Only a group with no live keeper has more time, and the wait has its own limit. |
| The ready line waits for repairs | The nodes of `tests/support/network.py` had no `--print-joined`. So a restart in `test_detours.py` and one in `names/test_workers.py` waited for repairs before the test went on. | They have the flag. Both pass. |
| Bug 1810's test left the simulator | Its seeds, 1076 and 1449, were run nowhere. | They are in `failed_seeds.txt`. Seeds have been reshuffled since, so the new test is the real guard. |

## As strict, or rightly changed

| change | why |
| --- | --- |
| `restart(repaired=False)`, and `--print-joined` in both checkers | They return when the old line came. |
| `test_restarts_in_turn_lose_nothing_if_each_waits_for_the_ready_line` | Stricter: no wait for `status`, both signals, open tickets, values from every host. |
| Bug 1810's new test | It was run with `long_stranding` at zero, and fails. In 40 cuts, a host that really was stranded was expelled at the same times with and without the fix: 30.1 to 31.9 s. |
| "Judge word of damage by when the confirmation was sent" | Wider, and right. A link keeps order, so word of damage can't overtake a `Synced` that is queued. One queued after the finding is not excused, nor is an owner that had heard. |
| The transport's faults, once for each stripe | The same share of the value, and the same bounds. The withdrawal now waits until every stripe has begun, which is a narrower promise for 4 to 64 MiB. |
| A `flush` in `test_a_message_that_gets_no_nearer_to_its_room_lets_puts_go_on`; the filling of the doomed backup in `fetches/test_slow_links.py` | Each makes sure of the set-up. The demands are the same. |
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

## A reading of the last fixes, and of large clusters

A model that wrote none of this read it, as of "List the second reading in the journal". It ran nothing, so it did not see the seeds fail or pass.

| change | verdict |
| --- | --- |
| "Allow for the acknowledgement of a refusal when that arrives" | Wider, and right. With no window, a node acknowledges at every tick. Only the node that hears a `NoRoom` gains, by one message, and the two allowances are not added. A frame that is sent again counts again, and is owed another acknowledgement. An echo of `NoRoom` would pay for itself, but only a driver's refusal sends one. |
| "Keep the simulated log's entries in order through a lengthened pause" | Right, and no oracle changed. One thread sends a real node's entries on one unbounded channel, and the dispatcher applies each as it takes it. Only a snapshot skips any, and it comes in its place on that channel. `Upcoming` skips the installing of views, and no entry. |
| "Give more time only to a group whose keepers are all dead" | Stricter. The new limit is looked at only after each wait of 15 s or more. |
| "Keep the timing of restarts in network namespaces" | As strict as before the ready line waited. Both tests restart with the node's own arguments, which have the flag. |
| "Look for leaks again after cancelled receives" | Stricter: every round looks. |
| "Keep the views that a recovery has lost in the table" | The logic is right. Its test asks only the table, and passes no recovery by a snapshot. |
| "Raise Expelled from stats and workers as soon as the node has gone" | Right. A node writes nothing after its welcome, so a live worker is not called expelled. If the listener closes before the worker's socket, `Unavailable` can still come in between. |

**Gathered barriers: no early free or loss was found.** A node tells the gatherer only once the last batch of each report is acknowledged. Both messages name their barrier and wait for its view, so a stale one does nothing.
If the gatherer dies, those that it told were told the truth. The rest keep what they have until its expulsion, which is a new barrier. Whether a barrier is gathered depends on that barrier's own members,
so all agree while the cluster crosses 64 either way, even if they skip views. What a later joiner is handed stays held by its sender until the owner lists the joiner.

**The roll call: no way was found for a rolling restart to lose values.** If the old process has left or been struck, the roll call is off for good. If it died unnoticed, it can't renew four times, and after 8 s the joiner asks everyone.
But "there is nothing to repair" says too much. The roll call sees no damaged copy, which the questions do. So an *added* host can print no warning while a value has one good copy, and whoever then kills its keeper loses it.

**To mend:**

- The table's `lost_views`, the view's `first_after_barrier` and the barrier's two messages changed what nodes say, and the handshake's `VERSION` is still 37. Builds from before and after would accept each other, and then misread each other. `CONTRIBUTING.md` asks for a new one.
- Seeds 439 and 4100317 are not in `failed_seeds.txt`. The test of aimed puts reaches 439 only with 11 threads or more.
- `docs/protocol.md` gives the roll call's condition as "there has never been a barrier". In the code, no member has ever left and none has been missed for 8 s. A take-over does not end it.

The last two are mended. The version stays, since no release has had 37.
