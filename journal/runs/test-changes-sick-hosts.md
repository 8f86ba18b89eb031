---
topic: Knowing that it works
summary: "The same, with what was repaired and what was left."
---

# The tests that changed with detours, slow hosts, spilling and published names

These are the verdicts of a reader who wrote none of it, on every change to a fault test, an oracle or a judge since `9fdc5f9`.
The repairs are that reader's own, and have had no further reader. One of them [fails](#the-audits-judge), and that is not mended.

## Weaker than the rule behind them, and repaired

| change | what was wrong | now |
| --- | --- | --- |
| The simulator's `was_stranded` | It added up every cut since the node joined, however long healed, and counted overlaps twice. Mishaps on the whole network counted with no cut at all. | A majority must be parted from the node now, and one of them for 29 s with no break. With an expulsion planted at 22.5 s, 41 of 1,000 seeds fail where 18 did, and with `--steady` 203 where 75 did. Without it, 13,200 seeds pass. |
| The simulator's steady faults | Any change of members gave the groups 12 s more, so joins did too. | Only an expulsion does. That an absent keeper may be given up late is right: it is the documented step, and needs that expulsion. |
| The judge's 3 s for a detour (`e1f832c`) | The first rule was wrong, since it blamed a detour for a busy receiver. But its replacement saw a wait only as far as the last message ahead, so a lone message could take 20 s. | A worker also records when its mailbox was last empty. In one run, the part of a wait that the judge can't see fell from 0.8 to 0.3 s at the median, and from 3.0 to 1.1 s at p90. Relays are still not timed. Four runs of 180 s pass. |
| The model of published names | After any restore, it let a second one free any ticket of an expelled host. | Only a ticket that was being saved during the restore, which is what the limits say. |
| `an_owner_that_nobody_hears_tries_no_host_twice` | It does need `KeepStranded` for 120 s: we tried without, and it fails, since the value rightly goes with its expelled holder. But it no longer ran on the real protocol. | It also runs with no flaw, for 26 s. |
| The unit test of petitions (`aa85252`) | Patience grew only for opening aimed groups, which nothing promises to be quick. But that was the only test of a repair's patience too. | `a_repair_waits_for_no_rest` demands the old half second. |

## Looser, and left so

| change | verdict |
| --- | --- |
| The judge lets a minority that is cut from all the rest be expelled | Demanded for one host, which reaches only the registry. **For two that still reach each other it is our own choice,** and promise 4's limits were reworded to allow it. The case that flipped is the one host. Three new cases bound it, and the judge now also demands the expulsion. |
| `partial` and `partial-long` leave no third | Needed, or they would part nobody. For 219 seeds of each of three mixes, all other faults are drawn as before. **The added cuts do excuse a little more:** 8 s under a `delay`, and their whole length if no one third is well throughout, as can happen with `--series`. |
| The judge lets a put wait for a full or slow disk | Changed after it failed, but rightly: a put may wait 20 s for room. It is wide in that one sample of full memory is enough. The 20 s is checked by `test_spilling.py`, and not by the judge. |
| The judge does not look at a disk while it is slow | A new rule with a gap: no promise lets spilled bytes stay late for that reason. They are judged once it is well. |
| The leak that needs a second restore | It is a leak, and a stated limit. No promise asked for it. |
| `test_puts_go_round_a_slow_backup…` (`86c1b91`) | Every host had to name the slow one at once, and now has 15 s. That follows from naming a host only when two agree. No time is promised. |
| `a_source_that_falls_silent_at_any_point_is_passed_over` has a process of its own (`b5f8b67`) | The same body and limit, **but under less load, and moved after it failed.** The reason is plausible, since real hosts share no address space, but we did not measure it. It no longer shows that the 1 s holds in a crowded process. |
| The test of `pip install` became `test_wheel.py` | Not a fault test. It builds from the source archive and runs with no compiler, but no longer runs `pip install` on a checkout. |

The promises themselves also gave way in places where the [audit](audit-second-round.md) found them broken: tickets whose maker or loader is expelled, plain pickles that fail,
and `ValueLost` for a small value that is later carried in. Those are stated limits, and not repairs.

## The audit's judge

It gained excuses in its second pass.

| change | verdict |
| --- | --- |
| Any slow host excused any short group, and any wait of a ticket | **Too wide, and it hid a miss.** Now only the groups that the slow host owns may be short. The one record that we had of `slow`, made at `fbdece4`, then fails: with a backup at 10 Mbit/s, groups with a healthy owner were listed as short for 37 s. Nothing was lost, and at 100 Mbit/s it passes. We have not found the cause or run it again, so that run of `make audit` may fail. |
| `ValueLost` need not be final for any value of up to 16 KiB | Wider than the stated limit. Now a message or a ticket must have brought a handle to that host. |
| A stranded host has 38 s to be expelled | **Looser than promise 4, and left.** `moorings check` demands 33 s, and passes. |
| A plain pickle of several handles may stay to the end if its last load failed | **Looser than the page, and left:** after `Unavailable`, it should go with its loader. |
| A cancelled load may end a ticket whose value is lost; each handle in a plain pickle has its own 5 s | The first is a stated limit, and the second follows from each being a ticket. But a load that timed out gets the first excuse too. |
| A suspension, or any frozen host, prolongs a `ttl` | Right for the job, and wide for a host that has no part in the ticket. |
| The planted leak in `judges/test_audit.py` is many values, and not one | Easier to catch. One value might be a killed worker's, which is rightly still there. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| Two tests in `membership/test_lost_hosts.py` leave no third | The same limits, with more paths cut. |
| The check's clock stands still during `suspend` | So a suspension excuses nothing. With none, the clock is as it was. |
| `test_a_value_whose_keepers_are_cut_off…` has `expel_after` 60 | With 6, such keepers must now be expelled. A new test has the 6 and demands that, and the same value back. |
| The simulator's room oracle | Stricter: any refusal in the last minute used to excuse every group, and two waits of 60 s have gone. It does take the bytes from the nodes' own counts. |
| The simulator's oracle for damage | Each excuse needs a damaged copy, so without `--damage` nothing changes. |
| `test_audit_ahead.py` | The same twelve exchanges, and twelve aimed ones. |
| The check's reads with gaps | They replace a third of the reads of rows, draw the same numbers, and are verified word by word. |
| `slow` and `starve` in the judge | They excuse nothing. |
| `test_bodies.py` | Such a class must now be sent with its definition, where it was refused. |
| Two waits in `watching/test_page_and_metrics.py` | The snapshot now lists workers, so each waits for the part that it meant. The assertions are the same, or more. |
| The property test of views | One or two changes in a step. For one, the new assertions imply the old. |
| The model's bounds, its wait for a repair, the judge's wait for a nest, flipped bits, a client of another version | Each is stricter. |

## A third reader

fb19719, 340611f, f3e208b and e1edbb5 are at least as strict as before. 61dc9a1 was looser in one way, since a peer's troubles could prolong a cut. That is undone.

`test_a_cancelled_recv_loses_no_message` failed once, with two handles left. It blocked its own loop while a callback of `wait_for` still had the last result. In 263 short copies, 52 ended that way,
and one turn of the loop freed them all. The test now takes that turn, and another reader found it as strict.

## Since 32df030

A second reader, who wrote none of them, went through these changes by reading alone. Nothing was run.

### Looser than before, or than the page

All five have been restored as the last column says. A third reader found two of those mends still too wide, and they were narrowed again.
That reader also agreed with [the change to the simulator's oracle](../decisions/simulation.md#the-last-campaign) in 66d42eb.

| change | what is wrong | what restores it |
| --- | --- | --- |
| The check's runs are picked by their tests' parameters (7ec26ef) | `broadcasts` has a test with none, so it is skipped on every machine, and in CI. It is the only run with `lossy`. | That test takes its run's name as a parameter. |
| A new test in `launching/test_local_clusters.py` (64c2883) | It took the `both_registries` mark of the test below it, so a node's restart is not tried with etcd there. | The mark goes back. |
| A long cut explains the expulsion of a worker that connects as it heals (1a1eb71) | Right for the node that was expelled. But for 5 s it also excuses a worker of the node that has joined again. | The worker's id must name the old node. |
| `ValueLost` is not final for a value that was saved again (1b0b306) | An addressed ticket counts as saving it, which the page does not say. Otherwise it is stricter: it binds the whole node, and a handle that has raised it is never excused. | Addressed tickets don't count. |
| The crowd's messages (450c081) | A gap is excused if its sender may be gone. For the recording clients, the sender's host must have been lost too. | The same demand. |

### Corrections, and changes that are as strict

| change | verdict |
| --- | --- |
| No repair is expected if all keepers are silent (c5e2089) | A correction: there is no source. Its time after a fault adds nothing to what was excused already, and one sound keeper ends it. |
| A damaged copy may be short for 5 s (cecb36d) | A correction: damage is found when it is read. A value that is dropped in that time is excused too. |
| `StoreFull` on a node that has long lacked the registry (cecb36d) | A correction: no room came free, and the outage is the cause. But "really full" is seven eighths here, warm pages included, and the error blames the disk. |
| The audit's tickets (1ecee8d) | Stricter for a maker that is killed or expelled, and for retries. A node's death within 5 s of a `dumps` that raised now excuses its ticket, as the page does. |
| The rest of the pass `full` | The light runs keep their limits and faults. For the crowd, any silent host extends every deadline, and a send is not timed. With groups of 1 GB no repair is due before the next fault, so **it shows next to nothing about late repairs or slow ticket calls.** |
| The check's judge (e1533c5, 32b7a5d, d691cb3) | Stricter: small values stay lost, a plain pickle may not raise `ValueLost`, and `lossy` excuses nothing. The older runs keep their seeds and draws. |
| The simulator's and the model's tickets (abb3f10, 1983616) | Stricter: fewer may linger, and none is needed less. The simulator's workload is as it was. |
| The model's `Missing` (2805542) | The same question in a new type. The audit takes the nodes' word that a host is only late, and so that its copies count. |
| `StaysLost`, and its flaw with `--relics` (7bc36d5) | New. The flaw's schedule was changed when chance no longer found it, and the oracle was not. |
| `NoStorm` | New, so it loosens nothing. Each node may send one more message for every refusal anywhere, with no bound, so it can't see a storm of refusals. |
| `both_ends_stay_in_step…` (28d5b26) | As strict. Offering again undoes the new budget, and the assertions are the same. |
| The count of a node's sleeps (8df42de) | Stricter: it had counted a thread that does not run the loop. |
| Small machines (7ec26ef, 2e31f15, 076fd3f) | But for `broadcasts`, nothing is left out from five cores up. All that is left out is named, and a failed stage still fails `make test`. |
| A ticket in another worker's name (26341c1) | A correction: a load that is given up makes one. The node's own name is still refused. |
| Enumerations (6d37910) | Not a fault test, and the same where members are pickled by value. Elsewhere a flag is not tried. |
| The slow owner's benchmark (5b3502f) | Not a test. It times less than it did, and [both figures are given](../decisions/slow-hosts.md#a-second-attempt). |
| Moves and renames (123204a, 762374d, 0a8c598, 654bc31) | Pure. |
