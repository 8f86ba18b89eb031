---
topic: Knowing that it works
summary: "The slow tests and the expected failures, with single threads delayed at random."
---

# Delaying threads

Three whole runs in a row each failed on one test of 3,800, a different one each time. Running a suspect again [finds nothing](rare-failures.md#stalls-on-purpose), so we made bad luck common.
This page is about the 723 cases that are slow or expected to fail.

## The method

A library in `LD_PRELOAD` puts single threads to sleep just after they wake, wake another or read the clock, as a busy scheduler does. It is in every process of a test.
A delay is the longest one times the cube of a random fraction, so most are short.

One pass takes about 50 minutes of CPU, and we had seven cores. So a runner collected the tests once, forked for each, and started the next whenever a core was idle. It gave cheap tests more turns.

| longest delay | wake-ups delayed | most of a thread's time | runs | failures |
| --- | --- | --- | --- | --- |
| 3 ms | all | 60% | 559 | 1 |
| 8 ms | all | 70% | 158 | 0 |
| 10 ms | 25% | 10% | 608 | 0 |
| 15 ms | all | 50% | 350 | 0 |
| 40 ms | all | 50% | 548 | 0 |
| 60 ms | 25% | 15% | 179 | 1 |
| 60 ms | 50% | 30% | 356 | 2 |
| 150 ms | 15% | 20% | 325 | 3 |
| 200 ms | 50% | 50% | 154 | 4 |
| 400 ms | 10% | 25% | 535 | 4 |
| 800 ms | 10% | 30% | 159 | 8 |

**A wrong start.** The first pass had 36 tests at once on the seven cores, with delays of 20 ms, and 16 failed. Seven of those cut hosts off through a relay in Python.
Each of its threads had its own allowance, and slept with the GIL held, so together they stopped the relay. A Python process now has one allowance for such delays. The other nine were starved of CPU.

## What was mended

| test | cause | now |
| --- | --- | --- |
| `test_an_open_ticket_outlasts_a_node_that_is_expelled_in_its_load` | A node tells its workers of an expulsion one by one, and the scene took a neighbour's word for the loader's. With delays in the nodes alone, the load returned in 3 of 16 runs. Its ticket was then spent each time, as is promised. | It waits until the loader itself has heard. |
| `test_groups_are_shuffled_in_a_job_with_no_memory_to_spare` | If its second put went round a backup that stalled, the first value's backup had a second in which to move to that very host. No later try could then succeed. A sleep between the puts showed the same. | It makes all three puts again if one lands elsewhere. |
| `test_so_is_a_job_that_loses_a_host_with_its_arbiter`, and the users of three more searches for processes | `psutil.process_iter` remembers processes by id between calls, and ids come round again within a run. It took a node for an earlier process, and refused to kill it. Only an ordinary pass could show this, since the forking runner gave each test a new process. | `all_processes` clears that cache first. |
| Four that give an election 3 s | A split vote, which needs no stall at all: [bug 5871](../bugs/5871-a-split-vote.md). | The system is fixed, and the tests are unchanged. |
| `test_a_client_that_dies_as_it_submits_leaves_no_value` | By reading only: the client's loop might send the graph before it came to the sleep that was to hold it. This strict expected failure would then pass. | It waits until the loop is held. |

Three tests need a quiet machine, and now run alone with their limits as they were.

| test | why |
| --- | --- |
| `test_40_000_awaited_calls_each_return_or_raise_unavailable` | In two ordinary whole runs it took 13 and 21 s of its 30. |
| `test_nothing_is_sent_twice_when_every_link_is_as_slow` | A put rightly goes round a backup that stalls. It failed with delays of 20 and 60 ms, and had failed on busy cores before. |
| `test_a_job_that_is_suspended_with_its_nodes_resumes_with_no_failed_call` | Its 600 sends in line take 1.6 s of their 10 on idle cores. On busy ones its 13 threads queue for the GIL, and the sends time out with no delays added. |

## Looking for thin margins

Delays found less than we had hoped. The split vote came from asking which waits have a random length, and then timing 240 elections.

We logged each `eventually`, `demand_soon` and `takes` that used over 40% of its limit in one pass. Nearly all wait for a fixed timer of the system's, with 2 s or more to spare.
The exceptions are the elections, and `test_it_tries_another_backup_within_a_second_of_a_pause`, which took 0.59 s.

These found nothing:

- The tests that allow a repair 10 s were given 8, and the third death came after 2.6 s in place of 3. All 42 runs passed.
- Every put that wants certain keepers was made 4 s late, in 29 runs. Only the shuffled groups failed.
- Tests that rest on how a full cluster places its values passed 130 of 130.
- Where the audit's short test doctors the first or last call of a kind, we doctored each of the eight nearest. The judge objected every time.
- The benchmark's tests draw a new seed each time. By calculation their bounds are over four standard deviations wide.
- We read every other scene that expects `Expelled`. In the slow ones the call needs its node or a lease, or the test has waited for that very worker.

## What still fails, and when

None was changed. Each has a limit in time, which such stalls rightly overrun.

| test | least delay that failed it |
| --- | --- |
| `test_a_value_whose_keepers_are_cut_off_is_unavailable_and_then_whole` | 3 ms at every wake-up, which slows its relay so much that `why` missed a holder |
| `test_a_repair_fills_another_host_in_place_of_a_slow_one` | 150 ms: the repair was over before the test had slowed its link |
| `test_a_put_without_a_timeout_does_not_wait_for_room_for_ever` | 200 ms: it fills the store with puts that have 1 s each |
| `test_a_repair_leaves_a_host_that_loses_large_packets_within_10_s`, `test_no_drain_ends_on_a_host_that_can_send_no_full_packets` | 200 ms |
| `test_five_hosts_survive_two_deaths_and_a_third_3_s_later`, `test_a_run_never_goes_back_and_every_job_that_survives_is_saved` | 400 ms |
| Three more in `networks/test_shut_off_hosts.py`, `test_a_paused_leader_is_replaced_and_wakes_to_the_names_made_meanwhile`, `test_the_puts_of_a_loop_that_is_held_up_do_not_hold_up_another_workers`, `test_a_value_is_lost_only_once_both_keepers_are_known_to_be_dead` | 800 ms |

The dearest tests had few turns: the one under a real Slurm, the audit's crowd, and three with tens of thousands of names.

## The last passes

Both were of the product at 58809d91, over the 719 cases that were left.

| pass | result |
| --- | --- |
| An ordinary one, with 22 tests at once and no delays | One failed, for the process id above. There was no time to repeat this pass after the mend. |
| Forked, with a quarter of the wake-ups delayed by up to 20 ms | None failed. |

The nine cases of the mended scenes, and of the two tests that lose two voters of five, then passed ten times each with those delays.
