---
topic: Knowing that it works
summary: "Lent pages and standing connections gave no wrong, lost or leaked byte under faults. Four regressions in room and speed were found and fixed, and one removed test has no successor."
---

# Testing the new data path

A model that wrote none of the code read the changes since 7cc7b854, which is called the start here, and tried them on
real nodes for 45 minutes. They are [the lending of short arrays](../decisions/lending-short-values.md),
[standing connections](../decisions/standing-connections.md), and [the changes to room](../decisions/real-sizes-in-full-stores.md).
Each node had a network namespace of its own. All shared two cores, often with a second run, so only large differences in time mean anything.

## What it found

No release had any of these. Each case was run again after its fix.

| bug | the case | the start | with the bug | after the fix |
| --- | --- | --- | --- | --- |
| [6461](../bugs/6461-unread-receipts-keep-freed-room.md) | Puts of 1 MB in 3 s, each dropped at once, in a store of 16 MiB | 3,215 | 193 | 2,969 |
| | The memory taken by that loop with 4 MB, in a store of 2 GiB | 4 MiB | 874 MiB | 11 MiB |
| | What it spills when 40 MB are spare | nothing | 128 MiB | nothing |
| [6462](../bugs/6462-a-lent-array-keeps-its-room-until-a-late-receipt.md) | That loop with 6 MB spare and a timeout of 0.1 s | 326 puts | 13, and 27 `StoreFull` | 1,254 puts |
| [6463](../bugs/6463-a-slow-backup-keeps-a-long-put-from-one-that-found-room.md) | A put of 40 MB, when one backup is slow and the other finds room after 0.4 s | 0.4 s five times, 1.9 s once | 3.3 and 3.6 s | 0.4 to 0.5 s six times, 1.8 and 2.0 s |
| [6464](../bugs/6464-refused-values-cross-a-link-twice.md) | Bytes sent for each byte put, with full backups at 200 Mbit/s | 1.11 to 1.17 | 1.26 to 1.39 | 1.12 to 1.16 |

The slow runs of 6463's case at the start and after the fix are unexplained.

## The records

These are all that were run. The load makes every kind of call on values, messages, tickets and names, with bursts of 256 KB
to 4 MiB for changing consumers, and checks every byte. After each round of faults, every held value must have both copies,
and then the stores must empty. Unless the table says otherwise, there were five hosts of 800 MiB, expulsion after 8 s, and two faults at once.

| seed | build | settings | calls | faults | objections |
| --- | --- | --- | --- | --- | --- |
| 11 | standing connections before they landed | 100 MiB | 60,168 | 37 | none |
| 21 | with the fixes of 6461 and 6462 | faults of links, kills and pauses | 130,648 | 30 | none |
| 22 | the same | 48 MiB | 26,059 | 37 | none |
| 23 | the same | | 23,475 | 17 | none, but the machine's disk filled and ended it early |
| 23 | with that of 6463 too | | 100,000 | 46 | none |
| 24 | with all four | `--encrypt-values`, 100 MiB | 23,987 | 18 | none |
| 25 | the same | 200 Mbit/s, 0.3% loss, one fault at a time | 24,739 | 15 | **three kinds** |
| 25 | the start | the same | 29,696 | 9 | **two kinds** |
| 25 | with "Bring in a put's pages one piece at a time again" too | the same, with the load mended | 21,253 | 16 | none |
| 26 | the same | 12 hosts of 200 MiB, four with clients | 23,871 | 18 | none |
| 27 | the same | 32 MiB, spilling, faults of links, kills and pauses | 80,456 | 29 | none |

A seed does not fix the faults, which also depend on timing. These were the objections to seed 25:

- **Eighteen held values were not stored, and four fetches raised `HandleDropped`.** Two clients still had mail to read after
  they had listed what they held, and the load drops an old handle to keep a new one. They took 6 and 24 more handles, and 3
  and 15 of those listed were missing. The load does not record its drops, so this is inferred, but `HandleDropped` comes only
  of a program's own drop. The mended load drops nothing while it is audited.
- **One fetch with a timeout of 1 s timed out with no fault near,** on both builds. The values had 4 and 1.3 MB, and the links were slow, lossy and busy.
- **On the start, a worker was not expelled after a pause.** It was in the host's other process, which had not been paused. The checker's rule is wrong for such hosts.

## What else it tried

**Pickles in the clear.** Four hosts of 48 MiB put marked arrays, `bytes` and pickles in turn, and gave up many puts after 10 or
50 ms. Hosts were paused, cut off, slowed to 8 Mbit/s, or lost their large packets or their acknowledgements, each for longer than a
loan's grace. The switch copied every packet as it passed. In five runs, 190,000 packets had an array's mark and none had a
pickle's; the tap missed 13 of a million packets. With `--encrypt-values` a sixth run had neither mark. Every value fetched was right, no store
passed 54 MiB, and all were under 16 MiB 6 s after the end.

An earlier run did show 37 packets with a pickle's mark. Its tap was a plain packet socket, which keeps a packet's pages and reads them
later, after the receipt. The same seed with a tap that copies at once showed none. So test this with a ring, as `tcpdump` has.

| what | outcome |
| --- | --- |
| Puts of 0.3 to 30 MB for changing consumers, in stores of 12 to 64 MiB, with two or three copies or with pauses | No error or wrong byte. No store passed 1.8 times its size. The last value outlived its owner's kill. |
| 8 to 64 putters on links of 10 to 100 Mbit/s | No error. They sent 1.03 to 1.10 bytes for each byte put, and the start 1.17 to 1.29. |
| Open files, 42 s after bursts between all hosts | A node keeps about two more for each peer than at the start, as designed: with four hosts after a kill, a pause, a cut and a detour, and about one more with sixteen. |

## The tests that were changed

These verdicts come from reading. No build was broken on purpose to try them.

| test | as strict? |
| --- | --- |
| `a_flipped_bit_anywhere_is_caught` | Yes. It leaves out only the tags that summed pieces no longer have. It now flips the next frame's first bytes in their place, and each flip must still cost exactly one connection. |
| `a_value_that_came_ahead_travels_once`, now `a_value_that_is_expected_is_not_asked_for` | Nearly. It has more sizes, and the source can't be asked. But it no longer counts bytes or connections. |
| `a_pull_of_anything_else_passes_over_it` and `one_that_nobody_asks_for_does_not_stay_in_memory`, now `one_that_nobody_wants_is_passed_over_and_keeps_no_memory` | Yes, for the new design, in which no other pull shares the connection. It passes over one size, where there were three. |
| `wrong_guesses_waste_few_bytes_and_right_ones_cost_nothing`, now `values_that_are_thrown_away_waste_few_bytes` | Yes as to waste, since the fix of 6464. Before that nothing bounded it. The new test passed 16 runs of 16. |
| `one_that_is_damaged_or_cut_short_is_pulled_as_usual` | Stricter, since it adds a wrong length. |
| `both_ends_stay_in_step_whatever_is_sent_ahead_and_when`, now `every_pull_gets_its_own_bytes_whatever_is_sent_ahead_and_when` | It checks the same, and tries more orders, but is lighter. It has 90 rounds for 300, and values of up to 1 MiB for 4 MiB. Over 10 must go ahead, where over 100 had to, and no pull is for a part. |
| `one_that_nobody_asks_for_leaves_no_memory_beside_a_value_that_lives_on` | It has the same limits. But receivers now read such values away, so no socket keeps the pages. `crates/shm/tests/loans.rs` has that case. |
| `a_source_that_lost_a_race_can_send_ahead_again`, removed | **No.** It also showed that a puller dials the loser of a race again. That code stays in `Race::run`, and no other test of it was found. It bears only on speed. |
| The test of bug 5771 | Yes. It was changed with the cause of 6463, and is now as it was. |
| The new tests of loans and receipts, as the fix of 6462 changed them | Yes. `used` now falls at once, so they wait for the pages themselves. |
| The slow link's test in `links.rs`, the long stream's in `streams.rs`, the hung sync's in `test_disks.py`, and the layouts' scene | Yes. Their code only moved into helpers. |
| The judges of the audit and the check | A `close` that raises used to end the client, and is now recorded. The check excuses it only for a fault at a receiver or at home, which is as strict. The audit's first rule was **not**, since any worker's fault excused it. [Another tester](testing-room-and-slow-links.md) found that, and this one had missed it. |

## Leads that there was no time for

- A loan whose receipt was spoilt keeps its share of the store's sixteenth until a later receipt on that connection. If such loans
  take all of it, nothing short can be lent to earn that receipt. The store would then copy until those connections end.
- A host can have eight standing connections each way for each peer. Over 64 hosts, and a low limit on open files, were not tried.
- The memory of lent pages that the store's file has lost is the kernel's, and was not measured. Nor was a node under a job's memory limit, whose
  bound does not count that sixteenth.
- With stores of 12 MiB on a fast link, one run had a fetch's p99 at 51 ms, against 16. A value may wait behind one that is being thrown away.
- No run had nodes on loopback, where receipts are never spoilt, or packets that are reordered or doubled, or C, Fortran or asyncio beyond what the load has.
