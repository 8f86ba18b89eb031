---
topic: The replicated log
summary: "Eight faults in starting and stopping, and what held."
---

# Reading the log for faults

The [log](../decisions/voters-and-the-feed.md) had just replaced the registry, and its tests passed. This was a reading of all of it, for faults of ordinary use. Each
suspicion was then tried on real processes, on loopback, by following `docs/cluster.md` to the letter. The machine was busy throughout, with a load of 26 to 500 on 32 cores.

Nearly every fault was in starting and stopping. None was found in Raft's use, the leases or the names.

## What was wrong

| bug | what happened | the rule now | test |
| --- | --- | --- | --- |
| 1700 | Three arbiters were killed and restarted in turn, each after the last one's ready line. The log was lost at the third. For 1.5 s a dead voter looks fit, and its successor was no better, so the leader had nothing to change and called that settled. Hosts were safe, since a join strikes the predecessor. | A joiner is settled only once each voter has been heard since it asked, or found silent. | `arbiters_can_be_killed_and_restarted_in_turn_…`, and the same on processes |
| 1701 | The manual said "to restart the nodes one by one, wait for each to print its line". That lost 39 of 60 values on five hosts, and all 60 on two. The line came in about 0.1 s, before any repair. | The manual says to drain, or to wait for `status` to show nothing short of a backup. | `test_restarts_in_turn_lose_nothing_if_each_waits_for_its_backups` |
| 1702 | Every node was restarted at once. In one round of the first three, the last to stop took in the first to start, and then ended. The newcomers sat in a dead cluster, and `init` said only that they had one. | A node that is stopping takes nobody in. With no leader, `init` names the ways out. | `a_node_that_is_stopping_takes_in_no_newcomer` |
| 1703 | A leader that had just taken over had heard no spare. If it was the only voter and was stopped too, it took itself for irreplaceable, and left live hosts with no log. Seen in the simulated network only. | It stops only when every listed node has been heard, or has had 1.5 s. | `a_new_leader_that_is_the_last_voter_looks_for_a_successor_before_it_stops` |
| 1704 | A follower waited out a second of silence though its connection had closed. A goodbye has only a second, and nodes that were stopped in a row took up to 1.01 s. | The end of a connection ends the wait. It is a hint about a route, and proves no death. Ten stops in a row went from at most 0.75 s to 0.11 s, in one run each. | `the_followers_of_a_voter_that_has_ended_find_another_at_once` |
| 1705 | With names in `--join`, a node counted itself among the seeds that had not refused it. On two hosts, one with the wrong secret waited for good, and advised `init`. | It is known for a seed by hearing itself, not by the text. | `test_a_wrong_secret_is_refused_when_the_node_is_in_its_join_list_by_name` |
| 1706 | As a search began, every voter counted as missing, so logs advised `recover` in a healthy cluster. | A voter first has one round in which to answer. | `voters_are_called_missing_only_once_they_have_had_time_to_answer` |
| 1707 | One entry took every host's batch: 1.5 MB from 30 hosts. Beyond 16 MiB, which takes some 70,000 long names at once, no packet would carry it, and several voters would stop for good. That end was reasoned, not run. | An entry is closed at 256 operations. | `claims_that_come_from_every_host_at_once_…` |

Each Rust test was seen to fail with its rule taken out, and the Python tests of 1700 and 1705 failed on the old binary. The test of 1701 shows that the new advice is sound, and passed before too.

Two hosts that each list only the other in `--join` sent the user back and forth with "run init on the first". The message now says that the lists must be the same.

### Why the ready line does not wait for repairs

This was the wrong choice, and [it now does](../decisions/rolling-restarts.md). The reasons were these.

That would make the old sentence true. But a repair can wait for hours, for room or for an absent keeper, and a node that serves workers must be able to say so: launchers wait for that line.
It also could not help the first restart, if values were already short. A drain gives the guarantee, and `status` shows it where a drain is not possible.

### What is left of 1702

A newcomer can still be taken in by a node that is stopped a moment later, before the newcomer has a vote. It then needs another restart, as `init` and `recover` both say. Nothing is lost by that, since every store
was being emptied anyway. Letting a node forget a cluster that it never joined would close this, but the host's table and reads would have to be reset too, for a case that the manual's order of steps avoids.

## What held

| tried | result |
| --- | --- |
| Drain, stop and restart, twice round four hosts | 60 of 60 values |
| Four of five voters stopped at once; seven of nine hosts within 0.2 s, eight times; `up --join` and its end | The rest always had a leader, and no ghost stayed |
| `[::1]`, `localhost`, `0.0.0.0` with the host's name, `[::]`; each with a kill and a restart | Joined |
| One of two hosts killed, then `expel --dead` (8 s) or a restart; two of three, then `recover` by id and address, and `--accept` | The value was still there |
| A follower paused through about 142 MB of entries, and through 18 MB with three voters | After the snapshot, a waiting `lookup` woke, a sender had the name's new holder, and the old holder was fenced |
| 100 s of publishes and claims, about 16,000 and 31,000 | Memory rose by 11 to 18 MB and levelled off, as the 8 MiB of entries filled. Idle afterwards: under 1% of a core |
| `--expel-after` 1, 3 and 86,400, with three leaders killed in turn | No live host expelled. At 1 s an idle node takes 4 to 9% of a core |
| A leader that runs 50 ms at a time, between stops of 0.2 to 8 s, with `--expel-after 6`, under publishes and lookups | No error, stale answer or expulsion |
| Six hosts suspended for 10 s with `--expel-after 6`, in random order | Nothing lost, and the same voters |
| 40 nodes and arbiters stopped within 0.2 s of their start | All exited with 0, and none stayed in `status` |
| Ctrl-C on `up` and `run --hosts 3`, from 0.1 to 2 s in | No process or file left. At 0.1 s, in Python's imports, there is a traceback |

In the first long run, both loops slowed to under a tenth for about 18 s, with nothing in the logs and no error. A second run did not repeat it. The cause is not known.

Of 900 fresh seeds of the simulator, two failed, as they did without these changes: 700021 with `--voters`, and 700229 with `--voters --ambush --plots`. In each a host was the only voter, and was
cut off for over 31 s. The others had no way to the log and were expelled, as the manual says. The judge had noted that trouble only for the host that was cut.

Not tried: a real reboot, a slow name service, Ctrl-C under `srun` or `mpirun`, and any run of over two minutes.

## Wrong guesses

- A release of a name after an expulsion seemed able to leave a batch in flight for good, under no member's id. The daemon releases only for a worker that is still a member.
- A first test of 1704 timed calls on real processes, and passed without the fix: followers usually move away as soon as their voter gives up its vote. It was replaced with one that kills the voter.
- The first test of 1703 still failed with the fix, because its killed processes closed no connections, and so followers took a second to notice. A stopped process does close them, and the test now does too.
