---
topic: Knowing that it works
summary: "A second reader's verdicts, and what was restored."
---

# The tests that changed with the in-sync rules, and whether each is as strict

Two people who wrote none of them read, one after the other, every change to an existing test, oracle or rule of the judge from `84e6679` to `9fdc5f9`, from the diff and not from the authors' lists.
The verdicts come first, and then those lists. Two more are in [the older page](test-changes.md#when-holders-began-to-hold-their-nests).

## Weaker for no rule's sake, and restored

| what had been loosened | now | result |
| --- | --- | --- |
| After any full store, the simulator and the model gave a group 60 s more to become whole. That was the code's habit, and no rule. | The allowance is gone from both. | **Seeds 925 and 977 failed, and the system was at fault.** A group stayed short of a copy for up to a minute if its only possible newcomer had once been full. The owner now names that host again when there is nobody else. Both seeds are kept, and 16,000 pass. |
| With `--tight`, one refusal by any host in the last minute put off judging every group until all had been dropped, and then for 60 s more. After seed 1009 failed, a load and then a ticket's making (`2bf9134`, `2c11d82`) could time out if a keeper and all others had refused anything in that minute. | It goes by the bytes that each host has. A group is excused only if it has a newcomer, and no other member has had room for *it* throughout 15 s. A call also needs a keeper that lacks room for that group now. After the drops nothing is excused. | **46 seeds of 1,500 failed, and [the system was at fault](#groups-that-stayed-short-beside-a-host-with-room).** None of them was a waiting call. |
| The model's walks were a tenth as many, 20 searches had left `make test`, and the largest bounds and two kinds of walk had gone. | All are back, on the nearest start. About ten searches that ran on any machine still need 16 cores. | **A restored walk found [a bug in an operator's cancel](bugs.md#an-operators-cancel-did-not-wait-for-a-newcomer)**, in a second run on later code. **The restored largest bounds have not been run.** |
| The judge let any call about an addressed or reusable ticket wait for the keepers of its whole nest. | Only a load that asks them may: not a making, a cancel or an addressee's own load. | Three new cases in `test_check_judge.py`. |
| `test_a_ticket_waits_for_no_host…` could no longer see an addressed ticket wait for a keeper, since a repair comes before its timeout. | A script shows it with no repair: `an_addressed_ticket_waits_for_no_keeper_of_its_nest`. | Passes. |
| `views.rs` put one change in each view where it had put up to two, no longer counted the keepers that stay, and lost the test of an expulsion with a drain. | All three are back. The count is taken after the repairs. | Passes. |
| In `test_audit_ahead.py` (`fdfa617`), the exchanges before and after the fault had sent bytes ahead to the very host that read them. Ported with plain puts, they did so only if it happened to be the backup. | Twelve aimed exchanges for each pair, beside the twelve plain ones. | Passes. |
| `a_flipped_bit_anywhere_is_caught` flipped two bytes of a tag, where it had flipped every byte of a checksum. | Every byte of every tag. | Passes. |

### Groups that stayed short beside a host with room

The excuse had hidden two things, each of which left saved values short of a copy.

- When all members had refused a group, it waited on the last of them, and tried no other for a minute, whatever room they had.
- A newcomer says that it is full only once. After that minute the owner forgot, and took it to be filling **for good**, even if an empty host then joined.

| cure | verdict |
| --- | --- |
| Forget a refusal after 10 s | Not built. A real refusal takes up to a second, so among 60 hosts the first ten would be tried for ever, and the rest never. |
| Ask full members whether they have room, without a view | Not built. It needs two messages and a timer, and the protocol does not know what drafts and pinned arrays take. |
| **Full members take turns, the longest ago first, each at most every 10 s.** The newcomer's refusal is never forgotten. | Chosen. In 97 tight seeds there were 12,208 views, against 11,449. |

With turns alone, 5 seeds of 4,000 still failed. Three were the second bug. In the other two, several groups tried one host at the same moment, and together overfilled it.
The oracle looked only every 0.5 s and missed that, so it now also looks at each refusal. **That change to the new oracle came after a failure, and its author was its only reader.**
Such groups can collide again at their next turn, and nothing staggers them. Beyond about 60 full hosts a round may outlast the minute for which a refusal is remembered, and the last are then not tried.

## Different, because a rule or a promise says so

| change | what dictates it |
| --- | --- |
| `Unavailable` for `ValueLost`, cancels that are refused while a group is down, and calls that wait for a repair | Rules 4, 5 and 8. Each error is matched exactly. |
| A half-cancelled nest may expire where it came back whole. A reusable load may wait for the nest's keepers. | Rule 2. |
| `a_ticket_that_ended_on_the_last_host_stays_ended` | Rules 7 and 8. The test is exact, but **the system now loses values there that it used to keep**, though the other host returns with their bytes. |
| The view keeps the groups of hosts that never return, with no cap. | Rule 3. |
| After a take-over, a free may wait for any silent host. | Rule 6, and promise 5 on a change of owner. Only that group's values may. |
| The paused owner's long put has `repair_after` at 10 s. | With the default it is replaced. The old pause runs under both settings, and each counts its attempts exactly. |
| The judge counts a loader that is cut off during its load as a holder. | Promise 5. It was added after a red run, whose cause is inferred and not seen. A cut that began before the load, or on another host, excuses nothing, and the 15 s are tested to the second. |
| Under `delay`, the judge adds a round trip for every four values to the time to copy. | The target is 5 s *plus the time to copy*. It was added after a red run, of a load that took 7.4 s, which the judge of `84e6679` would have passed. It counts only a delay on a host that copies. **The four is not derived from anything, and is loose enough to pass that very record**, so the check would not notice repairs going back from six at a time to two. |
| In the simulator, a load or a ticket's making may time out when neither a keeper nor any other member has room. | Rules 5 and 7: a keeper confirms only bytes that it has, and a member is dropped only for a replacement. So it is a true limit, which [users are told](../../docs/reference/limits.md). The excuse was wider than that, and is narrowed above. |
| In `test_audit_ahead.py`, the put is aimed, and is made during the pause. | Bytes now go ahead only to a backup, at the put. So the unread bytes are those of an attempt that is gone round, and no longer of the saved value. The three fates, the limits and the check that bytes lie unread are the same. |
| A registry that goes back stalls the nodes, where they exited. | Whoever can write there must not be able to end them. All six cases remain, and now must recover too. |
| A store keeps freed pages for 9 s, so one limit in `store.rs` went from 5 s to 10. | The promise is 15 s. The judge's, the benchmark's and the Python tests' gates did not change. |
| The local fetch of 2 GB is not timed. | It must touch no page, and a read is shown to be noticed. The time is in `bench/local_fetch.py`. |

## Sound

- **The simulator's three rules that changed after failing** were new, and wrong as first written. None excuses what the old oracle caught. With the allowance for seed 227,
  a `repair_after` of 5 s, planted on purpose, still fails 17 seeds of 200. The model's corrected check of handoffs was new too.
- **`test_check.py` runs one cluster for each core** (`9fdc5f9`), [after 13 of its tests failed on two](../decisions/any-machine.md#a-machine-that-really-has-two). The test was wrong: no promise covers a machine on which nodes can't start. Each run keeps its seed, load, faults, limits and assertions, and with 16 cores nothing changes.
  Three things count against it. With fewer cores the runs no longer starve each other, which was a stress, if an unplanned one. The journal does not account for each failure, nor for [eight earlier ones](harsher-mix.md#what-went-red), and this reader did not run it on two cores.
  And **the judge's own error was avoided, not mended**: it aligned two clocks 2.1 s wrongly and did not say that it was unsure. That could as well hide a violation as invent one.
- **Aimed puts in the three checks** add excuses only for what is new: a consumer's copy, and a host that the check itself fills, in the judge's account of memory; and an empty aimed group that stays in the view.
- **Deleted with their mechanism:** the four tests of `client/ahead.rs`, which had no fault in them, the choice of source in `a_value_that_came_ahead_travels_once`, with its
  allowance of 20 ms, and the crowding in `a_thread_that_polls…`, which relied on slack. The faults of `test_audit_ahead.py` remain, on bytes that an aimed put sends.
- **Every other test whose name has gone** has a successor with its faults. All the scripts were read side by side. Only the claim that groups with the same keepers move together has none, since each is now repaired alone.
- **Seeds.** The simulator's and the vandal's are the same numbers, and draw other runs. The check's nodes now join one by one, so it no longer tries a founding by all at once. The model does.

## The tests on real processes

Each keeps its faults, timing and workload.

| test | expected before | expects now | why, and whether it is as strict |
| --- | --- | --- | --- |
| `test_audit.py`: `losing_both_copies_is_an_error_and_never_a_hang` | Four calls end in `ValueLost` within 50 s of two kills. | They end in `Unavailable` within 50 s. After `expel --dead`, each gives `ValueLost` within 5 s. | Nobody knows of those deaths. Both errors are matched exactly. |
| `test_audit_tickets.py`: `a_container_that_only_an_open_ticket_holds_is_back_with_either_host` | `ValueLost` while both keepers are expelled. | `Unavailable`, from the load, within 5 s. | That `ValueLost` was the wrong answer. |
| `ls_shows_the_ticket_of_a_lost_container…` | `expel` of two killed hosts, and then `cancel` succeeds. | The same after `expel --dead`. | Otherwise the group is down, and `cancel` must fail, which `membership/test_silent_hosts.py` checks. |
| `a_ticket_that_ended_on_the_last_host_stays_ended` | The ended ticket gives `HandleExpired` or `ValueLost`. Another ticket of that group loads. | Both give `ValueLost` within 5 s, and the memory comes back. | **Less survives than before.** With no host to repair to, the last one drops its expelled fellow in order to end the ticket. Its death then loses the group, although the other returns with the bytes. |
| `a_ticket_that_ended_on_the_last_host_is_said_to_have_expired` | `HandleExpired`, in one case of that scenario. | That case is in the row above. Two new tests keep the old outcomes where they still hold: the other host returns before the death, or no ticket was ended. | They check `HandleExpired`, and every byte of the other ticket. |
| `handoffs/test_exchange.py`: `a_lone_host_refuses_an_open_ticket` | `NotSaved`. | It is made and loads. One that is unspent is copied to a joiner, and outlives its maker's host. | A lone keeper may make tickets. |
| `watching/test_page_and_metrics.py`: `the_page_shows_what_is_wrong` | "no backup yet" after `expel`. | A silent keeper at once, two absent keepers after `expel`, and "no backup yet" after `--dead`. | It checks more. |
| `test_commands.py`: `a_node_among_the_dead_members_of_an_old_cluster…` | The advice is `expel`. | It is `expel --dead`, and following it works. | The advice is for hosts that are gone for good. |
| `repairs.rs`: `part_of_a_value_can_be_fetched_while_its_owner_is_recovering_it` | `ValueLost` while both keepers are paused and expelled. | `Unavailable`. | As in the second row. |

`a_full_store_loses_a_host_and_repairs_once_there_is_room` failed in 4 runs of 17, and was not changed. [The system was](repair-figures.md#a-full-host-that-could-no-longer-fetch).

## The judge

No episode, seed, load or time limit of an existing run changed. Nodes now join one by one, so a seed also fixes which hosts begin by sharing values.

### Rules

| before | now | why it is as strict |
| --- | --- | --- |
| `ValueLost`: two hosts dead, or silent for 25 s, within 48 s | All `--copies` keepers dead, before a repair is due. A later fetch by that process must not work. | Cuts no longer count, and the window is about 5 s. |
| A fetch's wait: two hosts out at any time in the call, or dead at any time before | All keepers out to its end, with no repair due between. Once all are expelled it must be `Unavailable`, and once all are restarted, `ValueLost`. | Only narrower. |
| A ticket call could take 10 s for no reason, and wait out any silent keeper, or a cut from a backup. | It needs a cause after 5 s. A keeper excuses it until its repair is due, a partial cut only from the owner, and an addressee only `dumps`. | Only narrower, but see the next three rows. |
| A keeper was replaced only after an expulsion or a drain, by one of its known backups. One never listed was one of those too. | It may be replaced after any fault, by any host. So may one of a group that was never listed. | **Wider**, as the rules are. But it takes a fault of each listed keeper, and that excuses about 5 s and not 33. |
| The registry's outage never excused a ticket's wait before 25 s. | It puts off a repair, as do most hosts being silent, and a further silence meanwhile. | It only extends a silent keeper's excuse, and never beyond that silence's end, which was the old limit. |
| Delay explained nothing. | It adds a round trip for every four values to the time to copy. | Like the row above, it only extends a silent keeper's excuse. [It was added after a red run](harsher-mix.md#what-went-red). |
| Any cut of 25 s excused `Expelled`. | Only a cut from the registry does. | Only narrower. |
| A load's `ValueLost` left an open ticket unspent. | It ends the ticket, so the next load may raise `HandleExpired`. | The ticket must then leave the listings, and the rest of its nest be freed. |
| A value was due to be freed 15 s after its hosts' expulsion. | With no keeper left, a listing may show it for 15 s after one returns. | **Wider**: that store now keeps its bytes. Memory has no such allowance, and one keeper that is well cancels it. |
| A loader counted as a holder if it was paused, or its node died, during the load. | Or if its host was cut off from all during a load that then timed out. | **Wider, and [added after a red run](harsher-mix.md#what-went-red).** Promise 5 lets a value wait for a silent host that may hold it. A load that began after the cut excuses nothing. |
| A put could fail if every other host was silent. | Or if too few answer for `--copies`. | The same with two copies. |
| Nothing | A held value must be in every listing while one keeper answers. | New. |

### Tests of the judge

| test | change |
| --- | --- |
| an open ticket outlasts the absence of both hosts | `Unavailable` is explained where `ValueLost` was, and `ValueLost` no longer is. |
| a ticket may wait only for a host that it needs; a silence must cover the wait | The registry is out too, since a repair otherwise ends the excuse. The addressee excuses `dumps` and no longer `loads`. The case of a group that was never listed moved to the test of when a repair is due, where no host excuses it. |
| after a failover only a cut between the new keepers explains a wait | That cut no longer explains 10 s. The same spans are tried on a cut between the caller and the new owner. |
| a wait with no timeout ends with its cause | The same times, with a cut between the caller and the owner. |
| a value is lost only once both its hosts can have been expelled | Replaced by twelve cases of deaths and cuts, and nine of `--copies`. |
| new keepers count against a loss once their listing has ended | Deaths in place of cuts. |

## The simulator

Every fault, plot and line of `failed_seeds.txt` still runs. New kinds of action and fault move each seed's draws.

| before | now | why it is as strict |
| --- | --- | --- |
| A discard was early only for a copy that was "relied on", and not for values that were lost twice, forfeit, unguarded or given up. | Every living keeper has every held value, after each discard, view, delivery, put and ticket call. | No excuses are left. |
| An open ticket had to survive while it had "lives". It was looked for on its owner. | Every living keeper has it, members or not, and none has one that ended. | All keepers, at all times. |
| A ticket made or ended by an expelled worker bound nobody. | It binds. | Stricter. |
| `ValueLost` needed two lost keepers, dead or not. | It needs a group whose keepers all died, or a caller that has been expelled. `Down` needs all to have been expelled. | Stricter. An expelled caller used to be excused any error. |
| A drain had to leave two copies, and end. | No view shortens a group without a death or an expulsion. Once healed, every group is whole. | It covers drains. |
| The view had to be tidy, unless a gap was in doubt. | At rest it has only open groups. | No excuse. |
| A late free was excused by any silent host that ever touched the value, its container or its ticket. | By one that keeps it, or held it since the cluster was last well for 6 s. Or by any, while the value awaits the clean-up after an expulsion or a new owner. | Narrower, except that a new owner needs no expulsion now. The promise allows that. A new copy has its own 15 s, as a revived one had. |
| Flaws `NoOffer`, `NoTicketsBack`, `DrainEarly`, `ContentsNotHeld`, `NoWitness`, `NoTicketWitness`, `EndNotRecorded`, `BelieveSuperseded`, `SettleEarly`. | Gone with their mechanisms. Fifteen are new. | Every `Flaw` but the daemon's two is caught. |
| `TicketWithoutBackup` broke `NotFreedEarly`. | It breaks `Saved`. | It is seen when the ticket is made, with no need for a failover. |
| `an_owner_does_not_blame_its_backup_for_its_own_pause`: a pause of 3 s, one attempt. | The same with `repair_after` at 10 s, and a pause of 1 s with the default. A new test has 3 s with the default, and exactly two attempts. | A backup now takes over after 2 s, by design. The old test failed with eleven attempts, which was a bug. |
| A nest 100 deep was passed on as one handle. | As all its handles. | That is how the client does it. The limit is the same. |
| In `load`, the hosts that had a value at its put had to keep it. | Its keepers in the latest view must. | A paused keeper is now replaced. The replacement is checked, which it was not. |
| In `load --faults`, a free could wait only for a silent host that had touched the value. | In a group that was taken over, for any. | **Looser**, by the promise's words on a change of owner. |

Three rules that were new in this work failed on seeds, and were changed because they were wrong:

| rule as first written | seeds | now |
| --- | --- | --- |
| A silent keeper is replaced in 5 s plus the time to copy. | 227 | Plus 24 one-way trips to the registry for each host. The target is for one machine, and that seed was 27 ms from the registry. At 0.1 ms this adds under 17 ms. |
| An addressee's ticket must not be `Expired` while another addressee's share lasts. | 3962, 2634, 5249 | Unless it has carried handles and the loader was expelled, since it was never sent the bytes. |
| No call waits while any of its groups is down. | 822 and others | While all are, or one was when it began. A group may answer and then go down, while the call waits for another. |

## The model and the scripted races

The in-sync rules replaced witnesses, gaps, settling and probation, so their scripts tell the same faults with the new outcomes.
No script was dropped or merged. Those not listed changed only in how they call the protocol. The old ones are in commit 84e6679.

Every script is also judged at each step by the model's oracle, which is stricter than it was.

### The oracle

| before | now |
| --- | --- |
| A held value is on its owner, and on two hosts if it has lost no keeper. Five states of health excused the rest. | It is on **every** keeper in the latest view, expelled ones too. Nothing is excused. |
| An ended ticket is not on the owner. A live one comes back if enough hosts do. | An ended ticket is on no keeper, and a live one is on all. Once one has expired, some value of it is on no keeper. |
| `ValueLost` after two expulsions. Any error on an expelled node. | `ValueLost` only when the last keeper has died. On an expelled node, only `ValueLost` and `Expired` need no cause. |
| Nothing | A group shrinks only by a keeper that died or was expelled. At rest every handoff is covered. |
| At rest no call waits, and every table is empty if nothing is held. | **Two exceptions, both only while a ticket's group is down:** the load of an open ticket may wait, and a node may remember an end that it owes. Two scripts in `down.rs` show that only a load that has begun to spend waits. |
| A ticket may linger if its loader exited while a value was lost. | The same for a loader or canceller that exited, if one of its groups has been down. |

**One new check was itself wrong, and was replaced.** The check that every handoff is covered leaves out the values that a waiting load holds. It compared whole
handles, so it blamed that load's hold if a worker also *carried* the value. One of the 50,000 walks from `Nest` with `OpenWithTtl` did that. It now leaves out
only the listed holds of those values, and checks their carried holds in every case. The same walks were then run again.

### The searches

A repair is now a series of views, which multiplies the states. So owners propose only at rest, unless a check has `early_repairs` or `false_alarms`.

The starts with a passed-over backup gave way to `false_alarms`.

### `hosts.rs`

A pull now needs a source that is awake, reachable and has the bytes. It used to succeed at once.

| before | now |
| --- | --- |
| `new_backups::*` watched the backup | `newcomers::*` watch the newcomer, at every step, with the same times. |
| `an_owner_that_hears_from_nobody_asks_for_nobody`: the backup stays | No other is named. The first may be withdrawn. |
| `an_owner_that_nobody_hears_tries_each_host_once`: exactly three | `..._tries_no_host_twice`. An isolated owner starts no repair, so it may try fewer. It must still repair within 2 s of the cut's end. |

### `traps/`

`Down` is the protocol's word for `Unavailable`. A name that is left blank is the same.

#### From `failover.rs`

| before | now | outcome |
| --- | --- | --- |
| `the_old_owner_returns_while_the_value_is_held` | | As before if it was replaced. Otherwise it must have its place again. |
| `the_old_owner_cannot_say_that_a_valid_ticket_has_expired` | | The same outcome, with the repair now granted by hand. |
| `a_pull_for_the_old_owner_does_not_count_as_a_repair` | | The same outcome. The old owner's promotion must also have no effect. |
| `a_late_load_does_not_find_a_freed_container_that_a_host_brings_back` | | Both loads must now say `Expired`. |
| `a_keeper_brings_the_value_back_after_both_were_cut_off` | | `Down` in place of `ValueLost` meanwhile. |
| `a_value_is_short_of_a_backup_until_the_one_that_would_take_over_has_it` | | The same outcome, with one newcomer at a time. |

#### From `fetching.rs`

| before | now | outcome |
| --- | --- | --- |
| `a_fetch_that_is_waiting_fails_when_the_last_copy_is_lost` | | `Down` after expulsions, and still `ValueLost` after deaths. |
| `a_fetch_does_not_wait_for_carried_bytes_whose_sender_was_expelled` | | The same. |

#### From `gaps.rs`

| before | now | outcome |
| --- | --- | --- |
| `a_load_that_finds_the_value_lost_works_once_either_keeper_returns` | `down::a_load_that_finds_the_group_down_works_once_either_keeper_returns` | `Down` at once, in place of `ValueLost`. |
| `a_gap_that_a_drain_has_handed_on_closes_for_the_same_keeper` | `down::a_cancelled_ticket_expires_when_a_keeper_returns_to_a_cluster_of_other_hosts` | The same outcome. A down group has no heir, so it must be `Down` until then. |
| `such_a_load_does_not_spend_the_tickets_other_values` | `down::a_load_that_finds_one_group_down_does_not_spend_the_tickets_other_values` | `Down` in place of `ValueLost`. |
| `a_ticket_that_is_cancelled_meanwhile_stays_cancelled_through_a_failover` | `down::a_cancel_is_refused_meanwhile_and_the_next_lasts_through_a_failover` | A cancel is now refused while the group is down. The one that succeeds must last through a failover and a return. |
| `so_does_one_that_only_the_backup_had_time_to_hear_of` | `down::a_cancel_that_only_the_backup_had_time_to_hear_of_lasts_whichever_returns` | The same outcome, for a cancel that begins before the losses. |
| `after_one_loss_a_returning_keeper_is_not_believed` | `down::a_keeper_that_was_replaced_does_not_bring_back_a_spent_ticket` | Unchanged. |
| `hosts_that_never_return_do_not_make_the_view_grow` | `down::hosts_that_never_return_leave_only_their_own_groups_until_they_are_called_dead` | **Weaker in one way.** No timeout removes a keeper, so the cap of 64 is gone: only the down groups may stay, and none once the hosts are called dead. |
| `a_ticket_that_ends_on_a_lone_host_stays_ended_when_that_host_is_lost` | in `down.rs` | The old backup must have nothing, and say `Down` until the lone host is back. |
| `a_lone_host_makes_no_open_ticket_since_its_old_backup_would_not_know_it` | `down::a_lone_host_makes_an_open_ticket_only_once_its_old_backup_is_no_keeper` | It waits in place of `NoBackup`, until that backup is dropped. The ticket must then outlast the lone host. |
| `a_returning_keeper_remembers_its_tickets_until_the_new_backup_has_them` | `down::a_returning_keeper_has_its_tickets_though_the_other_is_lost_at_once` | Unchanged. |
| `a_gap_that_was_waiting_only_for_a_report_closes_under_its_next_owner` | `down::a_cancelled_ticket_expires_through_a_return_and_a_drain_while_a_member_is_silent` | `Expired` must now come while the member is still silent. |
| `keepers_that_never_heard_of_being_named_do_not_keep_a_gap_open` | `successions::newcomers_that_never_heard_of_being_named_do_not_keep_a_ticket_from_expiring` | The same outcome, with a neighbour that keeps the group from being retired. |
| `keepers_that_did_hear_keep_it_open_for_the_tickets_that_they_made` | `successions::a_former_keeper_does_not_answer_for_a_ticket_that_its_successors_made` | `Down` in place of `ValueLost`. |
| `a_backup_that_had_yet_to_get_the_bytes_does_not_close_it_without_their_tickets` | `successions::a_newcomer_that_had_yet_to_get_the_bytes_does_not_bring_the_group_up` | The same outcome, and `Down` in between. |
| `nor_one_that_had_a_container_and_not_yet_its_contents` | `successions::a_newcomer_that_had_a_container_and_not_yet_its_contents_does_not_either` | Unchanged. |
| `a_ticket_that_only_a_backup_without_the_bytes_knows_holds_them_when_they_return` | `successions::a_ticket_is_not_made_while_only_a_newcomer_without_the_bytes_shares_it` | Such a ticket is no longer confirmed. The call must fail with `Down`, and the maker's own handle must last. |

#### From `losses.rs`

| before | now | outcome |
| --- | --- | --- |
| `a_fetch_on_any_host_waits_for_the_copy_that_has_come_back` | `returns::a_fetch_on_any_host_uses_the_copy_that_has_come_back` | It must now succeed with no timer and no repair. |
| `so_does_the_load_of_an_open_ticket` | `returns::the_load_of_an_open_ticket_waits_for_the_repair` | Unchanged. |
| `so_does_the_making_of_one_and_it_is_not_saved_once_it_has_been_abandoned` | `returns::the_making_of_a_ticket_waits_for_the_repair_and_leaves_nothing_if_abandoned` | Unchanged. |
| `the_value_is_lost_after_all_if_that_host_goes_again` | `returns::the_group_is_down_again_if_that_host_goes_again` | `Down` in place of `ValueLost`, and the value must come back a second time. |
| `questions_that_are_abandoned_while_a_host_is_silent_do_not_pile_up_at_the_owner` | `returns::calls_about_a_down_group_do_not_pile_up_while_a_member_is_silent` | Nothing waits now: each call must fail at once, and leave no entry anywhere. |
| `a_fetch_uses_the_copy_that_has_come_back_while_the_owner_is_still_silent` | in `returns.rs` | It must now succeed with no timer. |
| `an_offer_that_is_only_on_its_way_is_not_named_to_everyone` | `returns::a_host_that_returns_to_find_itself_replaced_tells_nobody_of_its_copies` | There are no offers. It must send each member one report and set no timer. |

#### From `pairs.rs`

| before | now | outcome |
| --- | --- | --- |
| `a_gap_closes_although_its_keepers_were_expelled_in_successive_views` | `pairs::a_cancelled_ticket_expires_although_its_keepers_were_expelled_in_successive_views` | `Down` in place of `ValueLost`. |
| `a_cancel_that_a_new_backup_has_not_confirmed_frees_no_contents` | `pairs::an_unconfirmed_cancel_leaves_the_whole_nest_or_nothing` | A cancel that has begun may now take effect in part. The load must give the whole nest, or `Expired` and free the rest if the contents' group was retired. |
| `nor_does_one_whose_backup_was_expelled_before_it_could` | `pairs::a_cancel_whose_backup_was_expelled_before_it_could_confirm_leaves_all_or_nothing` | The same. |
| `nor_one_that_the_view_has_recorded_and_the_new_backup_has_not_heard_of` | `pairs::a_cancel_that_has_retired_a_group_stands_however_little_the_newcomer_has_heard` | It allowed either outcome, and now demands `Expired`. |

#### From `probation.rs`

| before | now | outcome |
| --- | --- | --- |
| `a_load_and_the_second_copy_do_not_wait_for_it` | in `newcomers.rs` | Unchanged. |
| `one_that_has_confirmed_anything_stays` | `newcomers::one_that_is_heard_stays_for_as_long_as_it_takes_to_fill` | It must be neither replaced nor promoted. |
| `one_that_answers_too_late_is_heard_again_if_another_view_comes_first` | `newcomers::one_that_answers_after_its_replacement_was_proposed_is_promoted_or_replaced_safely` | Its answers always count now. If the proposal lands all the same, the put must end on its successor. |
| `one_that_is_named_again_does_not_trust_its_first_inventory` | in `newcomers.rs` | The same outcome. It becomes a keeper only by promotion, and may skip the views in between. |
| `one_that_was_briefed_on_a_container_must_hear_that_its_ticket_has_ended` | `newcomers::one_that_had_a_containers_ticket_does_not_delay_its_end_or_keep_it` | The cancel must no longer wait for it, and it must keep nothing. |
| `the_backup_before_it_still_closes_the_gap` | `newcomers::the_backup_before_it_is_still_a_keeper` | `Down` in place of `ValueLost`. |

#### From `putting.rs`

| before | now | outcome |
| --- | --- | --- |
| `a_backup_that_a_put_went_round_holds_the_contents_until_it_hears` | `putting::a_backup_that_a_put_went_round_does_not_delay_the_contents` | Copies hold nothing, so the contents must be freed while it is still silent. |

#### From `revivals.rs`

| before | now | outcome |
| --- | --- | --- |
| `a_late_load_does_not_revive_a_value_whose_group_is_about_to_be_retired` | in `late_loads.rs` | The same outcome. The answer must also wait until the stale copy is gone. |
| `nor_a_container_once_its_backup_has_taken_over` | `late_loads::a_late_load_does_not_revive_a_container_whose_group_changes_hands` | The same outcome, after a drain and now also after a take-over by the stale keeper. |
| `nor_a_carried_container_from_the_returning_hosts_own_copy` | `late_loads::a_late_load_does_not_revive_a_carried_container_from_the_returning_hosts_own_copy` | Unchanged. |
| `a_witness_does_not_bring_back_a_half_cancelled_ticket_without_the_contents` | `late_loads::a_half_cancelled_ticket_does_not_come_back_without_the_contents` | The cancel has freed the contents, so the load must say `Expired` and free the container, where it gave the whole nest. |
| `a_container_comes_back_whole_though_the_contents_owner_had_just_been_named_its_backup` | `late_loads::a_container_whose_newcomer_owns_its_contents_comes_back_whole_or_not_at_all` | The same change. With no cancel it must come back whole. |
| `a_new_reusable_ticket_for_a_value_that_came_back_loads_at_once` | in `late_loads.rs` | Unchanged. |
| `a_new_owner_puts_off_its_answer_until_the_tickets_maker_has_reported` | `late_loads::a_new_owner_answers_a_load_before_the_tickets_maker_has_reported` | The load must now succeed while the maker is still silent. |
| `a_reusable_ticket_whose_value_is_lost_has_not_expired` | `late_loads::a_reusable_ticket_whose_group_is_down_has_not_expired` | `Down` in place of `ValueLost`. |
| `an_operators_cancel_frees_no_contents_before_the_new_backup_has_heard` | `late_loads::an_operators_cancel_that_no_other_keeper_has_heard_of_leaves_that_keeper_the_whole_nest` | The owner frees at once, so it is the expelled keeper that must still have the whole nest. |
| `an_operators_cancel_is_unconfirmed_until_the_new_backup_has_heard` | in `late_loads.rs` | Unchanged. |
| `the_entry_of_a_ticket_that_has_ended_does_not_vouch_for_a_freed_container` | in `late_loads.rs` | The contents are no longer held for such an entry, so the load must say `Expired` where it gave the whole nest. |

#### From `settling.rs`

| before | now | outcome |
| --- | --- | --- |
| `a_keeper_that_missed_the_end_of_a_ticket_does_not_revive_it` | in `successions.rs` | The same outcome. The load waits for the repair where it waited for a record. |
| `it_would_if_it_were_believed_once_the_group_had_settled` | `successions::it_would_if_the_load_did_not_wait_for_an_absent_keeper` | Another flaw, and it must fail with the right words. |
| `a_ticket_that_no_leaver_can_know_ends_without_the_registry` | `successions::a_ticket_that_is_made_after_a_failover_waits_for_the_repair_and_then_needs_no_registry` | Making it now waits for the repair. Ending it must still need no view. |
| `one_that_the_last_owner_had_begun_to_make_is_not_such_a_ticket` | `successions::a_ticket_that_the_last_owner_had_begun_to_make_stays_cancelled_when_it_returns` | The wait is for the repair. The ticket must also stay ended when that owner returns. |
| `a_returning_keeper_keeps_its_tickets_until_others_have_the_bytes_too` | `successions::a_returning_keeper_keeps_its_tickets_through_another_expulsion` | The same outcome, once that keeper is back again. |
| `keepers_that_had_a_gap_bring_back_what_they_had_been_given` | `successions::a_ticket_outlasts_two_rounds_of_losing_every_keeper` | Unchanged. |
| `a_ticket_that_a_witness_heard_of_before_the_next_owner_is_not_recorded_as_ended` | `successions::a_containers_ticket_whose_making_crosses_a_failover_loads` | It must load whole, where it had only to be missing from a record. |
| `a_keeper_that_has_handed_a_ticket_to_a_lone_owner_no_longer_closes_a_gap` | `successions::a_ticket_outlasts_a_keeper_that_returns_to_be_drained_and_the_loss_of_its_newcomer` | The same outcome. The drained keeper must keep its copy until it is replaced. |
| `a_gap_closes_in_whichever_order_keepers_with_gaps_of_their_own_return` | `successions::the_group_is_up_when_a_present_keeper_returns_whichever_former_ones_come_first` | The same outcome. It must be `Down` until a present keeper is back. |
| `a_load_waits_for_a_member_that_has_the_ticket_although_another_has_brought_the_bytes` | `successions::a_load_waits_for_a_slow_keeper_although_a_former_one_has_returned_too` | The same outcome. The former keeper must have wiped its copy. |

#### From `witnesses.rs`

| before | now | outcome |
| --- | --- | --- |
| `the_contents_outlast_the_keepers_even_if_the_holder_was_never_listed` | in `nests.rs` | `Down` in place of `ValueLost`. |
| `the_contents_are_freed_when_the_lost_container_is_dropped` | `nests::the_contents_are_freed_when_a_container_is_dropped_while_its_group_is_down` | Unchanged. |
| `a_deep_nest_comes_back_though_its_levels_had_the_same_owner` | in `nests.rs` | Unchanged. |
| `a_witness_stays_one_after_it_has_passed_the_container_on` | `nests::the_contents_go_with_a_container_that_is_passed_on` | The same outcome. Only the new holder may be listed. |
| `a_loader_becomes_a_witness` | `nests::a_loader_holds_the_contents` | Unchanged. |
| `a_new_backup_is_a_witness_until_it_has_its_copy` | `nests::a_newcomer_that_is_handed_the_container_holds_the_contents_without_its_copy` | Unchanged. |
| `a_witness_that_is_lost_is_replaced` | `nests::the_contents_outlast_a_former_holder_and_then_the_keepers` | Unchanged. |
| `the_lost_containers_new_owner_is_lost_too` | `nests::the_contents_outlast_any_third_host_that_is_lost_while_the_group_is_down` | A down group has no owner, so each other host is lost in a run of its own. |
| `a_silent_witness_does_not_delay_the_contents` | `nests::a_silent_former_holder_does_not_delay_the_contents` | Unchanged. |
| `a_witness_steps_back_once_the_new_owner_has_the_container` | `nests::only_the_containers_holder_is_listed_for_the_contents_before_and_after_a_return` | The holder, and nobody else, must be listed throughout. |
| `a_container_that_only_an_open_ticket_holds_comes_back_whole` | in `nests.rs` | `Down` in place of `ValueLost`. |
| `cancelling_that_ticket_frees_the_contents_though_no_keeper_returns` | `nests::cancelling_a_containers_ticket_frees_the_contents_though_no_keeper_returns` | A later cancel is `Down` until the keepers are called dead, and must free the contents then. |
| `a_ticket_whose_witness_leaves_while_it_is_being_made_waits_for_the_next` | `nests::a_ticket_whose_contents_lose_a_keeper_while_it_is_being_made_waits_for_the_next` | The third host that it waits for is now a keeper of the contents. |
| `a_dead_workers_ticket_does_not_wait_for_a_silent_witness` | `nests::a_dead_workers_ticket_does_not_hold_the_container_while_the_contents_owner_is_silent` | The silent host is now the contents' owner. |
| `a_ticket_that_was_given_up_does_not_wait_for_its_witness_to_be_freed` | `nests::a_ticket_that_was_given_up_does_not_hold_the_container_while_the_contents_owner_is_silent` | The same. |
| `a_ticket_whose_end_the_backup_has_not_heard_does_not_bring_back_an_empty_container` | in `nests.rs` | The cancel has freed the contents, so the load must say `Expired` and free the container, where it gave the whole nest. |
| `nor_does_one_whose_cancel_by_an_operator_reached_only_the_witness` | `nests::an_operators_cancel_that_reached_only_a_third_host_leaves_the_whole_nest_or_nothing` | The same outcome, unless that host owns the contents. Then it must be `Expired`. |
| `a_ticket_outlasts_its_witness_too_and_so_do_the_contents_if_a_keeper_is_back_in_time` | `nests::a_ticket_and_its_contents_outlast_a_third_host_however_late_a_keeper_is_back` | The contents must now last however late the keeper is. |
| `a_keeper_that_returns_before_the_witness_has_reported_does_not_lose_the_ticket` | `nests::a_keeper_that_returns_before_the_contents_owner_has_reported_does_not_lose_the_ticket` | Unchanged. |
| `with_no_third_host_a_new_backup_is_the_witness_until_it_has_its_copy` | `nests::with_no_third_host_a_containers_ticket_waits_until_the_newcomer_has_the_whole_nest` | The ticket must now wait for the copy, and then outlast the owner. |
| `a_container_that_came_back_takes_a_carried_handle_only_once_its_contents_are_listed` | `nests::a_host_that_returns_with_a_container_holds_its_contents_when_it_is_handed_it_carried` | Unchanged. |
| `with_backups_off_a_slow_witness_does_not_bring_back_a_cancelled_ticket` | `nests::with_one_copy_a_slow_former_holder_does_not_bring_back_a_cancelled_ticket` | The cancel is `Down` until the keeper returns. The rest is the same. |
| `a_late_load_does_not_call_a_ticket_expired_while_its_witness_could_bring_it_back` | `nests::a_late_load_does_not_call_a_ticket_expired_while_a_backup_could_bring_it_back` | The host that could bring it back is now the backup. |
| `a_cancel_still_waits_for_the_witness_when_the_backup_is_replaced` | `nests::a_cancel_still_waits_for_the_contents_owner_when_the_containers_backup_is_replaced` | It waits for the contents' owner. |
| `a_freed_container_that_comes_back_does_not_revive_its_contents` | in `nests.rs` | Unchanged. |
| `contents_that_a_drain_moved_outlast_both_hosts_of_a_cluster_of_two` | in `pairs.rs` | Unchanged. |
| `so_do_those_of_a_container_inside_it_that_the_newcomer_has_yet_to_pull` | `pairs::a_deep_nest_outlasts_both_hosts_while_the_newcomer_has_only_its_innermost_value` | The same outcome. A half-filled newcomer now keeps nothing meanwhile. |
