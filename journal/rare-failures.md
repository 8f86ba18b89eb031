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
a paused node. But [sending ahead](sending-ahead.md) is a guess with a budget, and a put also goes round a host that has just stalled. We did not find out which of the two it was.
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
