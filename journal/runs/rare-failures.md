---
topic: Knowing that it works
summary: "Running the suite on too few cores, and the bugs that it showed."
---

# Tests that fail now and then

A whole run of the tests twice failed on one test that had passed in the runs before it. One green run says little about a test that fails one time in three,
and nothing about one that fails one time in thirty. So the suite was run again and again, on a quarter of the cores that it is meant for, and each failure was traced.

## Bug 2000: a drain that nobody could undo

`test_nests_are_back_with_either_founder_that_was_lost_in_a_drain` failed in 15 of 48 runs side by side. A host was paused while it was being drained, was expelled, and
joined again as draining. By then only one other host was left. Three values had their second place on an absent host, and the one member that could have
taken it was draining. So their tickets could not be loaded, for good.

A drain with too few hosts is undone by its command, but the command ends when its node is expelled. Nothing was left to undo it.

| option | |
| --- | --- |
| Let a draining member be a newcomer of last resort | It would break "a finished drain stays finished", on which an operator relies to stop the host. |
| Have the protocol undo any drain that lacks hosts | The command has that rule already, and the two would race. |
| **Only a finished drain outlasts an expulsion** | One line. The command has reported a failure, and the manual says that a drain that fails is undone. |

## A test that took a guess for granted

`test_they_are_right_or_unseen_and_leave_nothing` failed in 2 of 12 runs on busy cores, before it had tested anything. It needs bytes that were sent ahead to lie unread in
a paused node. But [sending ahead](../superseded/sending-ahead.md) is a guess with a budget, and a put also goes round a host that has just stalled. We did not find out which of the two it was.
The test now sets its scene again until the bytes are there, checks the values of the tries in between, and fails if ten tries send none.

`test_a_host_whose_answer_does_not_come_is_late_while_it_lives_and_then_silent` likewise took for granted that eight puts use both backups. It now puts until they have.

## A take-over that blamed the log for a busy node

`test_a_sender_whose_log_comes_through_a_busy_node_follows_a_take_over_there` failed in both runs on overloaded cores. It slows a node's loop to about 7 s of backlog, and a take-over
gave up after 10 s. That limit is meant for a log with no leader, and here there was one. The wait now goes on for 30 s more if the node has a leader.

## Two that a reading explained

[It proposed both changes](reading-bursts-and-overload.md). The test of warm pages after a rest now runs alone, with its limits as they were, since a stall of its backup rightly makes the put go to two.
The test that questions share a look asks `ls` in place of `stats`, which had become too cheap to show anything.

## Zeros that were taken for a detour

`test_bytes_and_frees_go_round_a_cut_and_go_direct_once_it_heals` failed 6 of 24 times with four times more work than cores. Each time the third host received 1 MiB during the large fetch, and no host had a detour.
That is the size of a trial of speed, which a late transfer starts, and which sends zeros. The test counted all that the third received. It now leaves out packets of zeros, with the same limits, and its values are noise.
It then passed 24 of 24 under more load.

## A scene that smaller groups undid

Two cases of `test_a_ticket_call_on_the_last_host_costs_the_expelled_one_nothing` failed every time after the fix of bug 3663. Their second value had kept the group from becoming empty, and now went to a twin.
The cancel then emptied the group, which needed its absent keeper no more. A plain one was rightly confirmed. A nested one timed out for its other group, and had taken effect all the same, as a model that read the change saw. No test has that emptied group now. Each group now gets a small value that stays. The assertions and limits are as they were.

## Leads from reading two of these fixes

- A fresh dial still notes its path afterwards, and `warm` and `take_reversed` pool a connection without checking its path.
- A late host's room is left out of a survey, which may make `irreplaceable` and a drain's lack of room wrong.

## Seen on overloaded cores only

Each failed once or twice with 24 tests on 6 or 10 cores, beside other work. None was changed.

| test | what happened |
| --- | --- |
| `test_nothing_is_sent_twice_when_every_link_is_as_slow` | Puts hedged. It then passed 10 of 10. |
| `each_host_sends_a_large_value_once_and_before_it_has_it_all` | Its chain of hosts did not form, once in nine. We don't know why. |
| `test_an_enumeration_with_a_long_chain_beside_many_numbers_is_sent_in_good_time` | It takes 4 s of a core, and has 20. |
| `test_an_item_stays_in_its_queue_while_its_readers_node_is_away` | After the test had passed, a Dask worker took over 5 s to die of SIGKILL. We don't know why. |

## The log's full queues

`packets_for_a_node_that_takes_none_are_dropped_once_the_queues_are_full` failed in 5 of 6 runs beside the other socket tests, on 32 threads of one process. Only a few packets had come before its half second of silence.
Alone it passed 120 of 120. In a process of its own, beside those same tests, it passed 10 of 10, and a bystander never stalled for over 10 ms. So the stall is inside the shared process.
The test now has its own binary, and is otherwise unchanged. That is no fix to the product. A model that read the change accepted it. Another had rejected longer waits, as less strict.

Then `packets_pass_both_ways_in_order_between_nodes_that_are_not_members` failed on 32 threads: a packet never came. We ran the binary in a network of its own, and sampled its threads' kernel stacks.
The one run in three that failed was the only one with a `TCPAbortOnTimeout`: the reader had stood still for 2 s, so the log's connection was closed, as it should be. The process had 2,170 threads, and each host maps 21 GB twice.
Threads queued for the lock on its address space for up to 13 s.

| tried | longest stay in that queue | verdict |
| --- | --- | --- |
| At most eight tests at once | 12 s | It had passed 4 of 4 by luck. Undone. |
| A binary of its own for the worst test, which starts 600 hosts | 3 s | Still over 2 s. Undone. |
| **A process for each test,** by `test-fork` | none is shared | No limit or workload has changed. |

## An expected failure that passed

CI failed because `test_aimed_puts_leave_room_for_the_consumers_own`, a strict expected failure, passed: where backups went depended on the order in which nodes joined.
An expected failure is now strict only if no race can let it pass.

## A dead connection that passed for the detour's

`test_long_messages_arrive_soon_after_the_only_third_is_restarted` took 5.6 s in CI, where 3 are allowed. Side by side on 11 cores it failed 3 of 160 times, and 3 of 80 on a build from before the latest fixes.
In the failures that we read, every detour was found within a second. A trace of one showed a pull that took a pooled connection just as its path changed, and timed out after 5 s.

A change of path had two steps, with a line for the log between them: set the new path, then close the idle connections. A pull that came between took a connection of the cut path, and noted it as the detour's.
A pull gives its connection up early only if its path is left, and the detour was sound. The two often come together, since a forwarded link starts both a search and the pull of a message's body.

Now the path changes and the pool empties under one lock, and a pull takes a connection and notes its path under that lock too. The test is unchanged, and then passed 200 of 200.
No test forces that moment, so this one would catch the fault's return only now and then.

## Two failures of the teams' seeded test

`test_python_ranks_mix_no_steps_and_never_wait_for_good` failed twice on a machine that others were loading. **Neither is explained.**

One took 95 s, and its message was lost. Runs that take 20 s longer are common, and are no fault: a rank beside the one that fills the store waits for room, with no timeout.
We first blamed the deputies' latest changes, but with only full stores a build from before them waited so in 8 of 16 tests, and one with second deputies in 7.

In the other a rank exited 1.5 s in, with no output and nothing in the kernel's log. That seed's first four faults then passed 200 of 200 times. The test now gives the rank's exit status.

## A full disk

CI once gave 52 failures and 802 errors, and pytest itself broke down. The nodes' logs said "No space left on device": 23 GB had been free, and its builds take about as much. Test builds now keep only line tables.

## The checker beside other load

Seven of the checker's runs once failed in a CI run, beside the load of up to 48 copies of the next test. Their messages were lost. On a quiet machine all passed.

## A hopeless stop that was still advancing

`test_a_stop_gives_up_though_two_full_hosts_take_turns` failed in CI, and then in 3 of 48 runs side by side. In 14 of 128 traced runs the node ran for about 13 s after its patience was cut, which was the test's limit.
In all 14 the groups had uneven sizes, and a small one was handed over 6 s in. A stop rightly counts from its last progress, and the test counted from the cut.
It now gives the same 13 s from the later of the cut and the last fall in the node's stored bytes. The scene is as it was.

## Scenes that took a backup for granted

CI failed at `assert home not in away`, in `test_a_ticket_that_is_given_up_while_its_keepers_are_away_ends_when_they_return`. We first suspected that the backup had moved to an emptier host. It can't have: a host with 1 MiB is not laden.
But each join gives every host a group with the joiner, and the test put its value after three joins. A first put takes the oldest group only to break a tie, and goes round its backup if that is 140 ms late. The value is now put before the joins.

To find the rest of that kind, we read each test that asks for a value's keepers or puts after a join, and ran tests on a build that breaks such ties the other way.

| scene | what was wrong | now |
| --- | --- | --- |
| Four in `watching/test_page_and_metrics.py`, `put_until` in `membership/test_lost_hosts.py`, `handoffs/test_nests.py`, `keeping/test_repairs.py` | They put until they had certain keepers, but only 20 to 1,000 times. After one stall, puts go round a host for 3 s, and all the tries can fit in that. | They try for 30 s or more, most through one helper, `kept_by`. |
| `test_values_survive_a_death_10_s_after_their_spilled_backups_were_damaged` | It took each aimed put to land where it was aimed. | Each of the twenty does. |
| `test_its_room_comes_back_and_it_harms_nobody_when_it_resumes[fetch_many-alone]` | Its third host must have none of 300 values, and the first two were full enough to move them there. | Those two have more room. |

These were found by reading, and were not seen to fail. No assertion or limit of theirs has changed.

## A host that found itself shut off

`test_a_host_whose_answer_does_not_come_is_late_while_it_lives_and_then_silent` failed on busy cores: a value with two living keepers was listed as short of a backup.
The test leaves one host no port to dial from. After 3 to 7 s that host finds that out, and its copies rightly count no more. With a sleep of 9 s in the test, it failed in the same way at once.
The test now also takes that count, but only if the host's log says that it is shut off.

## A collection that used up a grace

Two cases of `test_an_interrupted_pickle_can_be_loaded_again_with_those_inside_it` failed on starved cores. An interrupted load holds its values for 3 s, and the test collects garbage and then sleeps for 1.5 s.
With all the tests collected, pytest's process has 250,000 objects, and one collection takes 0.19 s of a core. They are now frozen before the first test, so a collection looks only at what tests have made since. The test still needs its process to run within 1.5 s.

## More that was seen on starved cores only

With 12 to 16 tests and a compiler on four cores, `test_40_000_awaited_calls_each_return_or_raise_unavailable` once overran its 30 s. Two tests of Dask timed out in a stall of 22 s that their logs show. None was changed.

Two tests that pause processes failed in the same few seconds, as the shell that had started pytest ended. That orphans its process group, and the kernel then sends SIGHUP and SIGCONT to stopped processes there, as a small trial showed. Start a long run with `setsid`.

## A search for a scene that never ended

`test_contents_do_not_wait_for_a_silent_host_that_once_saw_their_container` once spun for 300 s. It put 1 MiB and two tiny containers until the last had a backup of its own.
But a put goes to the backup that has been sent the fewest bytes, so two tiny ones part only if two backups are level, and a hedge can end that. It now puts 1 MiB between tries of the outer container alone, which gives each backup its turn.

## Two heavy tests beside other work

Both failed in a whole run of 0ba1ba9a, on a machine that was also compiling and running other loads. Neither test was changed.

**`test_every_promise_holds[parted-keepers]`:** one message took 3.2 s to go round a cut, where 3 are allowed. At that cut every detour took 3.0 to 8.6 s to open, and the nodes had just called each other slow. At the run's second cut they took 1.0 to 1.4 s.
In ten more runs of the same seed, side by side on free cores, no detour took over 1.5 s at any of the twenty cuts. So we put it down to starved cores.

**`test_sixty_nodes_come_to_rest_once_they_have_restarted_together_on_two_cores` has little margin, and had as little before.** It allows about 2.5 s of CPU in 6 s. Beside other work, 1e54caf3 took 1.9 and 2.8 s, and this build 1.9, 1.9, 2.6, 2.4 and 2.9.
Each loop wakes 48 times a second there, at about 165 µs each on this virtual machine, and the nodes are still dialling the memberships that have died. The mend would be for a host to take no turns while it has only such peers to wait for. That is not done.

That guess was wrong. Sixty nodes that had never been restarted took 1.8 s in 6 s, and the restarted ones 1.9 and 1.9 s, with as many wake-ups. So the dead memberships cost nothing.
The test compared the ordinary cost of rest with a sixth of the cost of starting, 13.2 s here, and each gain in starting had eaten into its margin. It now compares the restarted nodes with the same nodes before the restart, and allows half as much again.
That is 2.7 s here, against 2.2. Where the bug shows, the nodes take 12 s, and the old limit rose to 8 s with the cost of such a restart. The new one stays where it is.

## Two races in scenes

Both showed in one more run of the fast tests, after a whole run had passed.

- `arbiter_of` read the command line of each of a launcher's children, and one of them had ended since they were listed. It now passes over such a child, and still demands exactly one arbiter.
- `test_values_on_a_hung_disk_do_not_hold_up_the_repair_of_another_group` found 7 MB spilled while it set its scene, and not 6. It drops a draft that fills the store, and at once has another host put. By reading, the first backup came before the node had heard of the drop.
  The scene now waits until that room is back. We did not reproduce the failure.

## Stalls on purpose

One or two tests in a whole run had been failing, and seldom the same, so running a suspect again and again found nothing. Most of the causes above come down to a node that stands still for a moment.
So we made that common. A script beside pytest found every node below it, and held its loop for 250 ms at random with `ptrace`, for about a tenth to a sixth of the time. `SIGSTOP` would not do, since `SIGCONT` also ends a test's own pauses.

It ran over the 621 cases that ask where a value is or fill a store, and over about 2,400 other fast ones. These failed:

| tests | cause | now |
| --- | --- | --- |
| Three whose scenes fill a store | At its deadline a call gives its node 0.1 s to say why it waited, and otherwise raises `Timeout`. The loops expected only `StoreFull`, or a put that is saved in time. | Six such loops are one, `until_full`, which asks again and raises the third `Timeout`. |
| `test_a_crash_in_a_replacement_leaves_the_old_or_the_new_and_leaks_nothing` | It read the publisher's first edition, slept 0.1 s, and took it that there was a second. | The first counts too, here and in the test after it. |
| Four that expect `StoreFull`, `Unavailable` or the node's own words from a call with a timeout | The same 0.1 s. | Unchanged. |
| `test_nothing_is_sent_twice_when_every_link_is_as_slow` | A put rightly goes round a backup that stalls. | Unchanged. |

The last two kinds have never been seen without these stalls. To accept `Timeout` there would be an excuse in a judgement, and a longer grace would let every call on a paused node overrun its timeout by more.
The mend, if it is ever needed, is for a node to say what a call lacks when it begins to wait, and not when it is asked.

We also read the scenes of the strict expected failures, and of the slow tests that rest on placement, and changed none for that.
The run also found one slip of [filing the tests by subject](../decisions/tests-by-subject.md): three patterns had their file's old name with an escaped dot, which the script did not take for a path.

## Single threads delayed

A whole node's stall does not show a race between two of its threads, or between a worker's. So we ran the 3,008 fast cases and the Rust tests of real sockets, threads and memory under
[a library that delays single threads](delaying-threads.md), on seven cores. We also read about 350 fast tests that kill, pause, sleep briefly or give a short timeout.
Later passes left out Dask, MPI, the compilers and the tests that can't race, which take over half of the CPU.

| longest delay | wake-ups delayed | most of a thread's time | cases | failures of the method | finds |
| --- | --- | --- | --- | --- | --- |
| 20 ms, beside a compiler | 25% | 10% | all 3,008 | 10 | 5 |
| 50 ms, sparing Python's main thread | 40% | 15% | 2,161 | 25 | 1 |
| 150 ms | 40% | 15% | 926 | 2 | 2 |
| 160 ms | 2% | 25% | 1,834 | 0 | 1 |
| 6 ms, sparing the main thread | 50% | 30% | 1,833 | 1 | 0 |
| 120 ms | 3% | 25% | 313, of Dask and security | 0 | 0 |
| 80 ms, sparing the main thread | 6% | 35% | 216, four times each | 24 | 1 |
| 60 ms, sparing the main thread | 20% | 45% | 1,768 | 1 | 1 |
| 100 ms, sparing the main thread | 25% | 55% | 573 | 0 | 1 |
| Rust: 20, 50, 160 and again 20 ms | 2 to 40% | 10 to 30% | 738 | 0 | 1 |

At 4868b646, with no delays, 3,041 of the 3,042 fast cases passed. The other objected to a link to this section, which was not yet written, and passes now.

### What was found

| test | cause | now |
| --- | --- | --- |
| `test_the_log_outlives_a_stop_just_after_the_arbiters_death` | [Bug 5892](../bugs/5892-a-dead-voters-last-answer.md), which stopped the log for good. | The system is mended. |
| Those that need a node's own words at a timeout, [above](#stalls-on-purpose) | [Bug 5891](../bugs/5891-a-stall-hides-the-cause.md). | The system is mended. None failed at 160 ms afterwards. |
| `test_a_spare_team_that_is_kept_never_mixes_steps` | Rank 0 began the last step before the news of the refusal had reached it, and rightly found that rank 2 had let go. | Each step waits for the news. With strong delays it failed 18 of 48 times before, and 0 of 48 after. |
| Two of Dask that kill a worker | Dask closes a nanny for good if its worker is not there 15 s after a death. | The scenes' clusters wait an hour. |
| `test_a_fetch_that_is_cut_half_way_carries_on_through_a_third` | The third got over 4 MiB too much, and the log shows [a trial of speed](#zeros-that-were-taken-for-a-detour). | It leaves out packets of zeros, as does the test of a halo's bytes. |
| `each_host_sends_a_large_value_once_and_before_it_has_it_all` | Probably a trial or a stall, as in the test of a tree. We did not trace it. | Its hosts keep their places, as in that test. It failed 1 of 20 times before and 0 of 28 after, which proves little. |
| `test_two_racks_that_are_cut_apart_find_the_one_host_that_reaches_both` | Thirteen nodes have 3 s, and it failed on starved cores with no delays too. Its cut was also 36 commands in turn, so a search could choose a third that was about to be cut. | It runs alone, and every cut is made at once. |
| `test_an_enumeration_with_a_long_chain_beside_many_numbers_is_sent_in_good_time` | It computes for 4 s and has 20. In two whole runs it had taken 6 and 12. | It runs alone. Building the digests' text faster gained only a quarter, since the hashing remains, so that was dropped. |

Reading gave three more. `test_a_dead_nodes_pin_gives_the_right_bytes_or_an_error` now waits until its worker knows of the death. The test of `async for` waits for its five messages, and not for 0.2 s.
`test_a_part_comes_from_the_other_keeper_when_the_one_that_is_asked_dies` waits until its pauses have taken hold.

### What still fails, and when

| test | at | why |
| --- | --- | --- |
| `test_a_wait_for_a_name_outlasts_its_being_unknown_and_is_renewed_after_a_death` | 60 ms and 45%, and 100 ms and 55%, in one run of each | Its last call needs a read of the log within 0.1 s. Only a longer timeout would mend it. |
| `test_messages_go_round_a_cut_and_every_host_names_it` | 150 ms, once | A message took 3.1 s, where 3 are allowed. |
| Those with a relay in Python: tampering, strangers, and `TestABrokenPair` | 20 to 50 ms on a quarter or more of wake-ups | Handshakes through the relay time out, and each failure brings more. We put that down to its one thread that accepts, but did not prove it. All passed with rare long delays. |

### Lessons of the method

- **Spare the test's own thread.** A delay there gives all the others time, and hides the usual race, in which the test goes on too soon.
- **Vary the kind of delay, and not only its length.** Frequent delays use up a busy thread's share, so it never has a long one. Rare long ones found bug 5892. The teams' race passed four passes, and then failed a third of the time once delays of up to 80 ms also fell within bursts of calls.
- **Don't sleep with the GIL held.** Two tests with a hundred threads ran into their limits only for that.
- The test that counts a polling loop's sleeps fails under any such library. Nine failures came from Python files that changed under a running pass, and 24 from repeating tests that start themselves again by name.
