---
topic: The exchange, and scale
summary: "A second reader's trials of deadlines by progress and of shuffles, and why two tight seeds were slow."
---

# Checking the waits of calls, and shuffles

A second reader tried to break [the deadlines by progress](../decisions/one-machine-for-a-call.md) and [shuffles](../decisions/shuffles.md). The real nodes ran on four busy cores, once each unless it says otherwise.

## Two slow seeds

Seeds 100473 and 100597 of `--aimed --tight --actions 1500` had not ended after 170 s. They were no livelock, and no slowdown of the protocol.

| CPU, in a release build | before that day's changes | after |
| --- | --- | --- |
| seeds 100400 to 100499, each cut off at 8 s | 95 s, median 0.47 s | 99 s, median 0.52 s |
| seed 100597 | over 40 s | over 40 s |
| seed 100473, whose schedule changed | 5 s | over 40 s |

In both, full hosts have nearly 300 groups, and up to 170 take turns among newcomers. After each refusal the judge in `trial/room.rs` went through every group, to find one group's values and one host's bytes, for each short group.
It now asks for just those. Its verdicts are the same, and the two seeds pass, in 49 s and 26 s on busy cores. A profile had put at least a quarter of the time there.
That such a cluster makes 20 to 50 views a second, while workers go on putting, was not looked into.

## What broke

- [Bug 5551](../bugs/5551-an-abandoned-put-says-there-is-no-backup.md): a put that was given up gave a stale reason.
- [Bug 5552](../bugs/5552-a-publish-with-no-room-never-ends.md): a `publish` waited for ever beside hosts that were too small for one value.
- [Bug 5553](../bugs/5553-a-call-gives-up-on-a-repair-that-overdraws.md): a call gave up on a repair that was moving.

## What held

| rule | trial | result |
| --- | --- | --- |
| A stuck call ends, whatever comes later. | A fetch whose packets were dropped, beside 197 later puts, with 20 s of patience. | It failed after 20 s. |
| A put waits 20 s for room in all. | Its own host had room after 15 s, and its backup never. | `StoreFull` after 20.0 s. |
| A `publish` with no room ends. | 60 values of 2 MiB, three hosts of 16 MiB, 32 Mbit/s, and 20 s of patience. | It failed after 56 s, and after 74 s since a host that may overdraw has a second say. |
| Puts go round a trickling backup. | 24 puts of 12 MiB at once, with one of three backups at 8 or 1 Mbit/s. | The last took 1.1 s and 0.9 s. |
| A full host moves groups beside a busy owner. | It backed up 90 of its 128 MiB, and then put 100 MiB, while four workers of the owner kept putting. | No put failed. |
| No put fails for time on slow links. | 200 simulated bursts into small stores, about half with a backup that dies or pauses. | Only a want of room failed any, and all ended. |
| A shuffle costs no copy, and ends. | 1,000 tight layouts, in 37 of which a host of a moving group then died or paused. | None was lost, and all stood still. |

The last two are now tests, in `busy_links.rs` and `layouts/faults.rs`. Seed 219 of the latter at first seemed to cost a third copy. Its newcomer died with everything, and took a keeper's place before anyone could know.
The older test of moves allows for that, and so does this one.

## The judge of waits

`trial/waits.rs` loosens no older trial. It is lenient in three ways.

- It has no upper limit, so it would not see a put that waits twice for room. `in_small_stores_only_a_wait_for_room_fails_a_put` now does.
- Any fault since a put began excuses its giving up after 45 s, and these trials nearly always have one. Only `busy_links.rs` judges progress.
- It takes `BehindSentPut` on trust after 20 s.

## The changed tests

The tests that now set their scenes by time, and not by a count of tries, assert what they did. `fetches/test_lost_values.py` is stricter, and `handoffs/test_memory_after_faults.py` gives the host under test the same memory.
`fetches/test_slow_links.py` has a new excuse, which holds only if the host's own log says that it is shut off. It then accepts either count, since the log is read after the answer.
The layouts' test with no memory to spare was an expected failure, and must now pass, with an excuse that an independent search grants.
Its later split of `Blocked` into `Blocked` and `Cornered` excuses the same layouts, and adds an expected failure for the second kind.

## What is left

- Any awaited repair that moves gives time to every call of that host that waits for keepers, even an earlier one about another group. Each repair is finite, so only an endless series of them could keep a call waiting. We made none.
- The simulator's driver never calls `oversized_repairs`, which is why it missed bug 5552. Adding that changes the schedules of its seeds.
- A long put that is refused still makes another attempt beside one that has found room. Its timer, `go_round` and `install` all look only at its latest attempt, so the mend is not small.
- Slow spill disks, relayed lines and pushed values were not tried.
