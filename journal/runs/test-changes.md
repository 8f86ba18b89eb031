---
topic: Knowing that it works
summary: "Whether each is as strict as before."
---

# Changes to tests, checked by someone else

A test that was wrong may be replaced only by one as strict, and its author doesn't get to judge that.
These verdicts are a second reader's. The repairs named here are that reader's own. Each is as it was written at the time:
every seed that is said to fail has since been [mended](bugs.md), and is kept in `testing/sim/tests/failed_seeds.txt`.

## Garbage (`crates/cli/tests/client/garbage.rs`)

- **Waiting for "expelled or has left": weaker, now repaired.** A vandal counted as out once it had *asked*
  to leave, whatever the node did. It now needs the expulsion, or the node's answer to that request.
- **"A worker must hold the handles that it names" could be removed unnoticed: a gap, now closed.** A new attack
  names an honest worker's handle in seven kinds of request, and demands expulsion. With the check removed it
  fails, and the other five still pass.

## Dask (`tests/with_dask/test_tasks.py`)

- **`allow_other_workers=True`: weaker in two tests of three, now repaired.** Nothing showed any more that the
  result lay on the worker that was killed. Both now assert it. The third already waited to see its task there.
- **Holding back the `fire_and_forget` task: as strict about early frees, and narrower about leaks.** The argument
  must now outlive a longer wait. A quick task is no longer tested, so its leak is listed in `docs/dask.md`.

## The promise check (`testing/check/moorings_check`)

| Change | Verdict |
| --- | --- |
| Calls with no timeout get 45 s, not 10 s | Was weaker. Repaired in `d403cc0`: a wait of over 10 s needs a cause. |
| A ticket may wait when its owner is cut from a host | Right, but wide: any host that is silent to the caller or the owner excuses it, keeper or not. |
| A registry outage explains waits after 25 s, and for names at once | Right. It excuses no expulsion, loss or late memory. |
| A send by name that times out in 0.5 s gets 10 s more | Right: nothing promises 0.5 s. But any silent host still excused a false `PeerGone`. **Now it does not.** |
| An untimed pickle may wait while its own host is cut off | Right, and only for as long as the cut lasts. |
| A destroyed machine's record may lack a ticket's end | Right. It applies only where part of a record was lost. |
| A relay may lie unread with a busy worker that died | Right. It ends when that worker is gone. |
| Threats that a worker outlived; two hosts that return at different times; nests by depth | Stricter. |

Eight old records were judged again under the new rule for `PeerGone`. Seven verdicts were unchanged. The eighth
gained two violations, both for the name of a worker whose death was a violation already.

**One gap was left**, and has [since been closed](../decisions/checking.md#closing-the-judges-gaps). A receiver that had gone excused every later failed flush of that sender. That hid
[a real bug](bugs.md#five-bugs-in-the-code-around-the-protocol).

## Transport (`crates/transport/tests`)

- **The new test of crawling sources, and the assertion that the other side hangs up: stricter.**
- **The stalled puller's test no longer looks for reused pages: as strict.** Pages are no longer lent to the socket,
  and the test beside it reuses them at two sizes.
- **The tests of lines take turns: the same assertions, under less load.** They were changed after failing on an
  overloaded machine, where five of the six failed for us too. Run together again after the transport's fix, they
  passed 3 times of 3, but at a load average of about 30. They don't show that a line holds on a starved host.

## Placement (`crates/protocol/tests/views.rs`)

**At most 5 groups a backup, not 4: right for two nodes, and weaker for 58. Now repaired.** Four can't be had while
groups stay put: the sixth node needs three backups, and only two nodes have fewer than four. The test now allows
5 on two of the first four nodes, and 3 on every later node, which is tighter than it first was.

## The simulator's oracle (`testing/sim`)

| Change | Verdict |
| --- | --- |
| `6e61b84` excused the contents of a revived value | Weaker, and it hid a bug. Removed in `505c84d`. |
| A drain must end with two copies, not one on every keeper | Right: a keeper that the same view adds can have none yet. |
| A late load may find a freed value after any disturbance of its hosts | Wider, but sound: the value must then keep every promise. |
| The 15 s start again when a copy is made while a disturbed host has one | A little weaker: each such copy buys 15 s more. Left as it is. |
| A member that has just left counts towards the majority | A little weaker. Expelling in a minority is still caught. |
| Witnesses, and tickets that come back | Stricter for two lost hosts. After three, an ended ticket may keep its value; after two, it may give `ValueLost`. |

After all of these, each of the 23 flaws is still caught.

## A third reader, on the later changes

| Change | Verdict |
| --- | --- |
| `1330123`: nests by depth | Right, and as strict. |
| `1330123`: a relay may lie with a busy worker that died | Right. It covers every relay that went missing during the spell, as hops aren't recorded. In the two records it moved 82 and 79 deadlines of 60,000, by at most 58 s. Of those, 68 and 62 needed it, and none was listed after that worker's expulsion. |
| Seed 6013: a copy that passed between expelled nodes | As strict. The duty to keep it passes on with the copy. |
| Seed 20141: a silent witness | Right: it does hold the contents. The oracle already passed a container's hosts on, but only at its audits. |
| Seed 20189: an abandoned gap | **Weaker, now repaired.** Any retired group excused `HandleExpired`. Its owner must now have inherited 8 others as recent. An owner that waits for only one gap still passed 1,580 seeds, so they hardly test this limit. |
| An ended ticket may hold its value after three losses | **Weaker: it excuses a real leak**, which the protocol lists. It did so even if no host had returned, and now needs a return. |
| A cluster with no members left | Right, since nobody is left to know its groups. It applies only to values that lost both keepers. |
| `3e5698b`: a spent ticket for a lost value has expired | Right. An unspent one must still give `ValueLost`. |
| The model lets an operator's cancel be undone | **Weaker, now repaired.** Any host's return excused it, and now only one after the value was lost. That case is a real leak too. |
| `724d7a4`, and `PeerGone` in `8a5125d` | Stricter. |
| `f53d7b3`: the benchmark flushes again | Fair. The gate is the same, errors still count, and both missed runs are reported. |
| `bb2ef0e`: a fetch is judged by the stream to its own host | Fairer, but it can flatter. The ratio rose from 0.5 to between 0.83 and 1.25 with no faster fetch. The bytes may come from the backup, over another link than the stream's. And it takes the slower of two fetches, not the worse ratio. |
| The put with every backup silent looks at all events | As strict. There is one call, and nothing promises that its end comes last. |
| `a14c1fa`: an old ticket must not cancel a new one | Stricter. |

Seeds 6013, 20141 and 20189 still fail under the oracle from before their changes, and are now kept. With the repairs,
the simulator catches all 23 flaws. Seeds 0 to 7,999 pass, and with `--ambush` all but one.

**Seed 8177 (`--actions 120000 --ambush`) fails, and is not excused.** An owner with no backup confirms a cancel and
is then lost. Its old backup returns with the ticket, which holds the value again until someone cancels it once more.
The survivor can't know better. But the owner could have withheld its word until it had a backup, as it does for a
put, at the price that a lone host could end no open ticket. So this is a choice, and the oracle is right to call it
a leak: promise 5 is missed here, after two losses.

**Seed 6250 (`--ambush`) fails too, with or without the repairs.** Both keepers of an unspent open ticket crash. A host
that kept the group before the value was put has returned, and its empty list of tickets is believed. So a load raises
`HandleExpired`, and not `ValueLost`. The protocol lists this limit, but the value itself met only two losses.

**`b7bdb08`, the judge allows for clock drift: right, and as strict.** On 8 machines a reusable ticket's first load raised
`HandleExpired`, and the old judge put it before the maker's cancel. With no fit at all, the messages between those two hosts within
2 s bound their offset to between 82.7 and 83.9 ms, so the load began about 0.6 ms or more after the cancel had returned. The old judge
used 94.0 ms, and the new one uses 83.3. Of 60,436 recorded messages between machines, the old alignment had 14,752 arrive before they were
sent, and the new has none. No rule or allowance changed: with that cancel removed, or begun 4 ms later, the new judge fails the
record. It assumes steady drift, and does not itself check that no message arrives before it was sent.

**Seed 7832 (`--actions 120000 --ambush`) is the oracle's fault, and no early free.** The ticket was spent at 2.5 s, and the owner
rightly freed the value at 3.1 s. Its expelled backup never heard, and brought it back. At 23.6 s that host listed the late loader and
said that the value was there. No node discarded it after that: its keepers crashed at 24.4 and 24.5 s, so it was lost. `on_loaded`
forgets the old free only if a copy exists when the load ends, here at 63.5 s. A repair as strict would ask for a copy at the time of the owner's
answer, and would not excuse every lost value. The load does ignore the next owner's `Gone` when it spends, so the user learns of the
loss only at the fetch. The oracle is unchanged, and the seed still fails.

## The oracle again, as its author tells it

**Seed 7832: a late load whose value is lost before it ends.** The trace was read a third time. At 23.55 s the owner had a
copy and listed the loader, its backup had one too, and no node discarded either: they crashed at 24.43 and 24.51 s. The old rule
wanted a copy at the end of the load. The new one also accepts none, but only if an owner that had a copy was lost *during that load*,
and the last copy went with a crash. If any node discards the last copy, or only a host that was not the owner had one, it still fails.

| Change | Why, and which way it goes |
| --- | --- |
| A container that only an open ticket holds forfeits nothing, and its ticket must work, after two losses | Stricter. |
| Once a container has been in an open ticket, the third loss that forfeits its contents may be of *any* host | **Wider** than before, for containers that a worker holds too: any member can be its witness, and the oracle isn't told which. |
| Contents wait for a silent host only if it held them, kept or fetched their container, or while that container is itself stored and excused | Stricter. Any host that had ever seen a container used to excuse all that was inside. |
| Any silent host excuses a value whose hosts were disturbed only until the cluster has had 15 healthy seconds, unless a container around it was lost | Stricter. That excuse never ended. |
| Freed contents may be fetched from a container that came back, if they are on their keepers or on offer to them (seeds 223 and 1345, `--plots`) | **Wider.** In both, a lone owner freed a nest and died, and its old backup returned with all of it. Every such copy is relied on from then on. Seeds 177 and 881, whose contents were really gone, still failed under this rule. |
| Making an open ticket may give `NoBackup` | New behaviour. It needs a view with fewer than two staying members, no older than the caller's. |
| A retired group excuses `HandleExpired` only after 64 later gaps, not 8 | Stricter. The trap that bounds the view now expects 64 such groups after 40 losses, not 8 after 20: the bound itself was raised, for seed 25923. |

Seed 8177 needed no change to the oracle. Leaving out either new rule (`NoTicketWitness`, `EndNotRecorded`) is caught.

## Counting on a host that has yet to join again

`part_of_a_value_can_be_fetched_while_its_owner_is_recovering_it` failed once, and then in 1 run of 24. Either expelled
host can bring the value back, and the test then asked the first for its status, which rightly refuses until it is a
member. `await_count` now asks again after that one refusal, within the same 15 s. Any other error still fails at once,
and the last look is unchanged. It then passed 96 runs of 96.

## Two faults of the simulator itself

**Seeds 16197 and 297630 (`--ambush --plots`): a copy handed to an owner that has just been expelled.** Backups are off. A returning host offers
a value, the owner pulls it and calls the offer unwanted, and the host discards it. The view that expels that owner was written 3 and 15 ms before its pull
ended, and neither node had seen it. Written a moment after the discard, it would have been the ordinary loss of a sole keeper, and no protocol can tell the two apart.
The oracle already moved its reliance to the keepers of the discarding node's own view when that node was expelled. It now does so when one of those keepers is.
They must really have the bytes, in the number due, and it fails if one of them then discards its copy.

**Seed 273354 (`--ambush --plots`): the simulated driver broke the rule for links.** A repeated segment left a frame of 2 MB half read, and the link stuck for good.
A driver must connect again when an acknowledgement is overdue, and the real one does. The simulated one took any frame from the peer as enough, and the peer's
repeats came every 2 s. It now counts only a higher acknowledgement, as the real one does. The oracle is unchanged.

## A second reader, on those changes and the check's

| Change | Verdict |
| --- | --- |
| Seed 7832 | Rightly more lenient. A value need only survive "the loss of either" keeper, and both crashed. The handle was good at a moment during the load, and its `ValueLost` still needs two losses. |
| The third loss may be of any host | **Weaker, now repaired.** The limit is a container that "loses both keepers and its witness too". The oracle now asks the keepers whom they have appointed. |
| Freed contents that come back | Right. A free under a holder is still caught when it happens, and the revived copies must keep every promise. |
| `NoBackup` for a ticket | Right in the simulator: the lost hosts are the cause, as for a put. **Weaker in the model, now repaired:** it excused every kind of ticket, and with backups off too. |
| Silent hosts; abandoned loads; tickets of containers | Stricter. Contents share a stored container's deadline and get no 15 s of their own. |
| The model records a lone owner's spends before it looks for stuck calls | As strict. The operator's command does wait for that, and the search goes on from there. |
| The trap of 64 gaps | The bound rose with the system's. One count could not show that growth had stopped, so it must now stay 64 from the 40th loss to the 50th. The other traps only moved. |
| The check: a worker paused in a load holds the value | Right when the load times out or the worker is expelled: it is a live holder that hasn't heard. **Weaker, now repaired,** for a load that was refused: a running node lets go at once. A full-size record keeps its verdict. |
| The check: a crowd's value may wait for any silent host, and its memory is allowed for that long | Right: its handles wander, so any host "may hold" it. But a small leak hides more easily in the larger sum, and shows only in the listings and when idle. |
| `await_count` asks again when the host is not a member | Right where the test expelled that host. **Weaker for every other caller, now repaired:** it would have sat out an expulsion with no cause. |
| Seeds 16197 and 297630 | As strict. It covers only an offered copy, the heir must really have the bytes, and the duty to keep them passes to it. |
| Seed 273354, the simulated driver | Right: the rule is now that of the node's own links. It can shift a seed's timing, so a kept seed need not tell its old story. All 25 flaws are still caught. |
| The check: flushes, `HandleExpired`, a container's hosts | Stricter. So is the removal of the tolerance for a timed-out load that had spent its ticket. |

The first repair of the witness rule counted only witnesses that had *heard*, and was wrong: 8 of 50,000 seeds failed, and pass
once an appointed witness counts. In those that were read, it was already dead or paused. They do show that `dumps` returns as soon as a silent witness
is expelled, without waiting for the next, so the two keepers' loss just then takes the contents. With the repair, the 133 kept seeds play out as before, all 25 flaws are caught,
and seeds 0 to 9,999 pass with `--plots`. Of 40,000 with `--ambush --plots`, 16197, 27840 and 32851 failed, as they did without the repair.

## A simulated node answers on a new connection

**Seed 208099 (`--ambush --plots`).** The simulator's connections go one way, so a node that only acknowledged could write into a [half-read frame](bugs.md#the-simulators-seed-208099-a-frame-that-was-never-acknowledged)
while its peer dialed again and again. A real node moves to the connection that its peer has just dialed, unless it has the lower id and dialed within the last second.
The simulated one now does the same, with the same exception, but later and less often than the real one: only when bytes arrive on that connection, and only if it awaits no acknowledgement itself.
One that does await one is left to its own 2 s of patience. The oracle is unchanged.

We also tried moving in every case, as the real node does. Both seeds that we compared then differed from their old traces within 0.3 s, and 85231, a real bug, passed by luck.
With the narrower rule 85231's trace is the same line for line. That of 208099 changes at 46 s, before it got stuck, so its passing proves little. Two things do:
with the rule switched on only from 67 s the old story is told and the repeats stop, and a test in [`network.rs`](../../testing/sim/src/cluster/network.rs) plants a half-read frame, and fails without the rule.

**A second reader, against `crates/daemon/src/peers/links.rs`: as strict, and no more forgiving in any way that matters.** For an accepted connection the real rule comes to just this exception,
with the same second. The simulated node moves in fewer cases, and its way back still suffers every cut and mishap. No oracle, limit or seed changed. It is kinder in two small ways, and neither can hide a stuck link.
Its second runs from the first write, not from the end of a handshake. And it dials where a real node would use the peer's connection, which can give that peer a fresh one up to 2 s before a real stall would.
As with seed 273354, a kept seed need not tell its old story any more. This verdict is from reading: the reader ran no seeds.

**Seed 85231** changed no test. [The oracle was right](bugs.md#seed-85231-contents-lost-when-a-cluster-of-two-is-lost-during-a-drain).

## A source that falls silent (`crates/transport/tests/sockets/pulls.rs`)

`a_source_that_falls_silent_at_any_point_is_passed_over` had a race of its own. On a starved machine the second source could deliver everything before the first had said a byte.
The pull was right, and the test failed on `proxy.passed() > 0`. Short of that, it could pass without the first source ever reaching its place.
The second is now held until the first has got there. The limit is the same second, from the start of the pull, and the bytes are still checked.

The proxy holds back a whole read, so the place "in the first chunk" could stop the reply's header too. A fifth place now lies half way through that chunk.

| the failover, broken so that no other source is asked while one | the new test |
| --- | --- |
| has been asked at all | fails at the first place |
| has begun its reply | fails at half a chunk; without that place, only at the last |
| has delivered a chunk | fails: the pull never ends |

With 12 copies at once on one core, the old test and the new both passed 120 times of 120. With 40, the old one lost its race in 2 runs of 240. The new one has no such race,
but overran its second once, and that limit was left as it is.

**A second reader's verdict: stricter.** The four places, the size, the limit and the check of the bytes are as before, and the clock now also covers the wait for the first source.
`passed() > place` implies the old `passed() > 0`. With the failover broken so that nobody else is asked once a reply has begun, the test failed.

## Two things that the model's oracle demanded, and nothing promises

[Random walks](../decisions/random-walks.md) reach histories that no search had, and two of their first failures were the oracle's.

- It held that a ticket is spent once a worker on a member has begun to load it. But a load that finds a value lost spends nothing, and a worker that has exited never
  hears so. Such a ticket may now remain, only if one of its values was lost.
- It demanded two copies of a value that a late load had found after a drained owner freed it. [The protocol](../../docs/internals/protocol.md#what-is-not-promised) has
  always said that there may be one, until the inventory is acted on. That value now counts as having lost a keeper, only if nothing else held it and its owner has changed.

**A second reader, against [the promises](../../docs/reference/promises.md).** The first is as strict as they allow. Nothing is promised of a load whose worker has gone, and the
ticket must still be spent if none of its values was ever lost. The second was **weaker than it need be, and is repaired**: it also excused a value whose new owner had already acted on its inventory,
where the limit ends. It is still a little kind, since it can't tell a value that was freed from one that was merely in a message or in a ticket that two were loading.

That reader also made both oracles **stricter**. They excused `HandleExpired` for any reusable ticket whose value had ever been lost, though the promises say that lost hosts
don't explain it. The model now excuses it only after a third upset, and the simulator only if the contents are forfeit or the gap was given up. A walk that passes 10,000 steps now fails.

One trap was changed. `the_old_owner_cannot_say_that_a_valid_ticket_has_expired` began with a load that ended before any backup knew of the failover, and such a load now waits.
It has five nodes in place of three, so that the new backup can know while the asker does not. The rest is as it was, and it still fails if an owner's "no" does not wait for its backups.

**A third reader's verdicts** on those, and on every other test of the protocol that changed with them:

| change | verdict |
| --- | --- |
| The model's excuse for `HandleExpired` | Stricter. It is the old excuse, now withheld from a valid reusable ticket too. It is still kinder than the promises, since any third loss or drain restores it. |
| The simulator's | Stricter. It is the same for an open ticket, and the old one with a further condition for the others. |
| The excuse for a revived value | Stricter. It has one more condition, and a value that it no longer covers must have two copies. It takes the owner's word, but a false word already fails the check of copies. |
| The trap with five nodes | As strict. The asker still has the old view when it asks, and the last assertion is the same. With the "no" sent at once, it failed with `Expired for no cause`. |
| Helpers moved from `gaps.rs` and `witnesses.rs` | The same steps and assertions. |
| The walks of `everything_at_random` | **Weaker, and repaired.** Three had gone from 20,000 walks to 15,000. Two had been replaced: a listed nest by a carried one, and a pair with one drain by one with two, which earns the excuse of a third upset sooner. All five are back at 20,000, beside the new ones, and passed at the first try. The two are back among the largest bounds as well, where they were not run. |

The walks also choose their steps differently, so each seed is another walk than it was. [That helps with some flaws and hurts with others](../decisions/random-walks.md#how-good-they-are), and was left.

## The check's judge, made stricter by a third auditor

These were written from the promises and the documents alone. No load, timing or seed changed, and each rule has a case in `tests/judges/test_check_judge.py`.

| before | now |
| --- | --- |
| Any silent host excused a ticket's wait. | Only one of the value's hosts, or an addressee's. An open ticket of a container may still wait for any, as no listing names its third host. A probe shows that there is just one. |
| A silence that touched a wait anywhere excused all of it. | For a ticket, a host that it needs must be silent in the wait's first 5 s and in its last. |
| Of a call with no timeout, only the first 10 s needed a cause. | So do the last 10 s. |
| `ValueLost` was excused from the first moment of two cuts that would later be long enough. | Only after 25 s of each, when the hosts can have been expelled. |
| Once a keeper might have been replaced, or if none was listed, any two hosts excused a failed fetch. | Only two that can have had a copy. |
| A `kill-node` in a hand-written list, with no `end`, lasted for ever. | It ends when a worker next connects there. So do `stop-node`, `absent` and `drain`. |

**The last of these had hidden something.** The lists for separate machines gave no end to their three lost hosts. So after its return each of them could
time out for no reason, and its memory was never judged. Judged again, runs 5 and 6 are still clean, and run 6 now has 106 idle memory samples where it had 65.

**Who can have had a copy.** Many values live between two listings. Their backup is taken to be any host that backed up another value of the same owner within a minute,
and so on for each keeper that may have been replaced. Two earlier versions of this rule were wrong, and neither was landed:

- Following only one replacement blamed a load whose value's owner had been expelled. The listings show that its other values had moved to a host that was silent just then.
- A host that was killed soon after it first joined had never been listed, so the backups of its next life were taken for those of its first. Now a host that has not been listed for 10 s may have had any backup.

**What it changed.** Both records of 30 minutes are still clean. Of the second's 606 ticket calls that timed out, 124 could still be excused by any host, and the median one by 9 of the 60.
On 62 older and shorter records, with 3,795 such waits and losses that they explained, the rules for fetches and tickets found one violation more. In run 3 on separate machines, on `6ad4143`, an unpickling returned
10.3 s after a one-way cut of its backup had healed. That was 25.3 s after the cut began, which is when TCP would next have retransmitted. Runs 5 and 6 have nothing like it, and on `a10a458`,
with packets dropped in a network namespace for 5 to 18 s, tickets worked within 0.3 s of each of 16 heals. Eight new runs of 180 s on 6 nodes were clean.

**A second reader's verdict: nowhere weaker.** This is from comparing the old rules with the new, and no record was judged again. Each new excuse is the old one with a further condition:
a ticket's two spans lie inside the old one, `may_have_expelled` implies `may_expel`, and the test of a fetch's dates is the same one rearranged. A fault's end is the least of more
candidates than before, so it can only come sooner. A slow call's first 10 s are judged as they were. A drain has the same 60 s, and its failure is still a violation.

## The vandal's new call (`crates/cli/tests/client/vandal.rs`)

`AllocateAndPut` took the place of about a quarter of the vandal's plain allocations. No limit, seed or check changed. **A second reader found it a little weaker, from reading.** Such an allocation counts as unwritten, and the
vandal hardly ever said that it had written one. So later puts of that pin could not be saved either, and it had fewer real handles to misuse. It now finishes 15 of 16 of them.

The second call's id also never met one of the vandal's own, which it now does one time in 16. But the vandal never fills the store, so it can't find [the panic that such an id caused](bugs.md#what-a-second-reader-found-in-the-faster-put-and-in-fetching-ahead).
That has a test of its own.

**An auditor's verdict on those two changes: no weaker**, from reading the test. No check, limit or seed changed, and every kind of request is still made. One such put in 16 is still left unfinished, and stray
`Written` requests are sent as before. The extra draws do give each seed another sequence of requests.

## Contents that waited for a backup which their put had gone round

`test_every_promise_holds[pauses]` failed once on `86d0fcc`: a value was freed 11.7 s past its deadline. It had been put inside a container while its host's links were being delayed. That put
took 0.6 s, so it tried other backups, and one of the owner's backups was paused 28 ms before it returned. The container was freed on time. The value inside went when that host resumed.

A backup must hold the contents before it says that it has the container, and only a host itself can give up what it holds. So a host that falls silent between the two keeps them, and the put must
still go round it. Asking the backups for the bytes first, and giving the contents to just one, would narrow that window and could not close it. The promise lets a value wait for a silent host that *may hold* it,
but the judge knew only of the backup that won. (`a_backup_that_a_put_went_round_holds_the_contents_until_it_hears`)

**So the judge is now more lenient in one case.** Contents may wait for one of the putting host's backups, if their container's put took 0.1 s or more, and that host's trouble overlapped the put or began within a second of it.
A host that was already paused does not count. The test's limits, timing, load and seed are unchanged, and the kept record was judged again, not run again.

**An auditor's verdict: the judge was wrong, and the new rule was wider than it need be.** The auditor had not read the implementation.

- **The record fits.** The put took 0.605 s, which is four delayed hops to its first backup. The paused host was another of that owner's backups, and the put had had 0.5 s in which to ask it.
  The value was listed until 1 s before that host resumed, and gone 1 s after. No worker but its maker ever had a handle to it or to its container.
- **The one other suspect is cleared.** The container also had a reusable ticket, made and cancelled during the pause. With a host paused *before* the put, 12 of 12 such contents were freed within 4 s.
  With no ticket, and a backup paused while it pulled a large container, the contents waited, and went within 1.5 s of its return. The record itself does not name a value's holders, so this is inference.
- **The promise allows it.** That host had a copy of the container under way, and so may hold what is inside. Nobody else can know that it does not.
- **The rule is now narrower.** It had also excused a host that was dead or cut off from the owner before the put began, one that was cut off only from others, and one that had briefly lost only the registry.
  None of those can both have heard the put and be silent to its owner. On separate machines, "before" now allows for the doubt in a fault's time.
  Of that record's 5,069 values, just this one gets a later deadline. Of the 1,671,206 in the 30 minutes on `30f5ce4`, 20 did by the first rule and 2 do now, and none needed it.

**A second reader's verdict on the narrower rule (`0edfb84`): within the promise for pauses, deaths and cuts between hosts, and a little kinder than it need be in one case.** This is from reading, and no record was judged again.
It moves only the contents' deadline, to 15 s after that host's return or certain expulsion. Each excuse is the old one with further conditions, except that a pause
that began within a fault's doubt of the put (2 s on separate machines) now counts. The record can't place such a pause, so that is right.

- **Still kind:** a backup that loses only the registry for 25 s or more counts as silent from the first moment of that cut to its last. At first it can still hear that it is not needed, and later it may have been expelled.
  The promise lets reclaiming wait during a partition, and the judge's general rule treats such a cut in the same way, but this rule's own reason does not cover it.
- **What the record can't show** is which backups the put asked. So any that the owner had within a minute counts, and any host at all if the owner was new.

## Giving up the making of an open ticket (`125cf00`)

The model may now abandon that call, and has one more search and one more trap. **A second reader's verdict: no check is weaker**, from reading alone.
The oracle is untouched, and no bound, count or seed changed. It already demands that a call ends once, that `Abandoned` was asked for, and that a ticket which
was never given out holds nothing while its maker's host is a member. Every old step is still offered.

- The walks with open tickets have one abandon to spend and one more place to spend it, so each seed may be another walk than it was.
- The new search is of a plain value, which has no witness. Containers are left to the walks, the simulator and the trap.
- The model checks for leaks only at rest, so it would pass without the fix. Only the trap demands that the container goes while its witness is silent, and it looks at the contents only afterwards.

## The oracle and an offered copy whose new keepers both crashed (seed 19947, `--ambush --plots`)

A value lost both keepers, and one returned with it. Both new keepers pulled it, and the backup crashed just after saying `Kept`. The owner rightly called the offer unwanted, and the host kept its copy only as a spare.
Then the owner crashed too, and that host was expelled and dropped its spare. The oracle notes a repair only while both keepers live, so it still relied on that copy, and called this an early free. It was the loss of both keepers of a repaired value.

Dropping an offered copy is now excused if a full set of keepers had the value at once since it came back, and each of them crashed with its copy. No seed, bound or workload changed, and the simulator still catches every flaw that it did.
A first try looked for those keepers in the host's own view, and did nothing, because the host had just ceased to have one. 
**A second reader agrees**, from reading. A discard that frees the value is still an error, and the excuse needs every one of those keepers to have crashed with a copy, which is a double loss.
It is kind in one place: it does not ask whether the backup had said `Kept`. A host that dropped its offer unasked would still be caught whenever a keeper lived, or had not yet got the value.

## A load whose node died

In the 30 minutes on `cd2211b`, the judge called [one free late](audit.md#the-one-late-free). The value had waited for a host that was killed in the middle of a load of its ticket.
Since `acd5be4`, such a loader counts as a holder, as one that is paused in a load already did. The load must have failed with `Expelled`, and its own node must have died during the call.
A death just before the call, or on another host, excuses nothing, and tests say so. No seed, limit or workload changed. Of that record's 1,644,296 values, just this one gets a later deadline, by 20 s.

**A second reader agrees**, having traced the record to the same cause independently. A node lists a loader before it asks, so the owner can't free the value before that host's expulsion without risking promise 3.
It is kind in two places. The record can't show that the add had left the node. And the value then gets the general rule for a holder on a troubled host, under which any silent host extends its deadline.

## A spoiled source beside a slow one

`cc93c54` adds a third fetch to `bytes_that_no_longer_match_their_kept_checksums_are_not_believed`, with the sound source 40 ms away, so that [the spoiled one is asked again](bugs.md#a-source-was-believed-the-second-time).

**A second reader finds it at least as strict**, from reading alone. The first two fetches, their bytes and their limits are untouched, and the third compares every byte too. It relies on timing to reach the second request, and does not assert that it did.

The fix gives no new way to wrong bytes. The kept sums serve only a request that starts on a chunk's boundary and runs to the value's end, so both sides cut the same chunks, and each sum is sealed with the value and its offset.
A page that is reused while it is lent fails its checksum. Other parts, bytes that are passed on, and copies with no kept sums are still summed afresh. A copy that came by a resumed pull is one of those. So damage in a host's own memory stays outside the promise.

## A pause that had not yet begun (`tests/support/faults.py`)

`test_they_are_right_or_unseen_and_leave_nothing` failed once in CI: no bytes lay unread at a paused host. We suspected the sender, of having no idle connection or not yet trusting its guess.
It was neither. `SIGSTOP` goes to one thread, and the rest of the process runs on until that thread gets a core. The "paused" node had taken the message, asked for the value and read it.

We ran the test's steps up to that check 12 at a time on 8 cores:

| | runs | no bytes lay unread |
| --- | --- | --- |
| going on as soon as the signal is sent | 596 | 34 |
| waiting until every thread has stopped | 888 | 0 |

In all 34, the socket's counters showed that the node had received the whole value, and in 25 some thread had still not stopped when the send returned.

- **`paused` now waits until every thread has stopped**, for all its users and for two tests of Dask. The Rust tests waited for the main thread, and now wait for all. No limit, load or seed changed.
- **The check could also pass for no reason.** It counted what lay unread at the node's address, which the nodes of tests that run beside it have too. It now counts that process's own sockets, and so did both rows above.

**Read by someone who did not write it.** The wait comes before the test's own steps and loosens nothing, and counting one process's sockets is stricter. Accepted.

## A connection that was not yet warm (`crates/transport/tests/sockets/ahead.rs`)

With 16 copies on 2 cores, two tests failed 16 and 12 times in 300: one counted two connections, and the other was told that the source lacked a value which it had sent ahead. They began as soon as the *source* had
its end of a warmed connection. The puller could be a step behind, and then rightly dialed another. They now make their connection with a fetch of one byte, and failed in none of 1,200 runs.
Every assertion and limit is as it was. The last test in that file still sends ahead on connections that were only warmed.

**Read by someone who did not write it.** Only the making of the connection changed, and the assertions are the same. Accepted.

## Two races in setting up

Both failed before the test had begun, in repeated runs on a loaded machine. No assertion, limit or seed changed.

- **A free port was taken meanwhile** (`tests/project/test_bench.py`, one run in five). The test found a port, closed it and passed its number on. `free_port` now keeps it bound, without listening.
  Of 50,000 later requests for any port, 3,506 got one of 300 that had been found in the old way, and none got one of 300 that were held.
- **The attacks of garbage could begin with a list of two hosts** (2 runs of that suite in 8, on starved cores). The first host had yet to read the view that admitted the third. One attack then had no third host to aim at,
  and another saw the list change and called it an expulsion. They now wait until it has all three.

**Read by someone who did not write them.** Both only finish the setting up before the test begins. Accepted.

## A listing that took a second

The judge excuses `ValueLost` only if none of the value's keepers was spared, by the last listing before the call. It dated a listing by its start, and one that meets a silent host takes over a second.
In one run, a fetch failed 0.2 s into such a listing, while one keeper was dead and the other still cut off. That host came back 0.7 s later, and the listing ended by showing the value safe on two others.

A change of keepers is now dated by the listing's end, so the listing before it counts until then. Nothing else moved: six other records with violations keep every one.

**Read by someone who did not write it.** The date is used in one place, to decide which keepers a call could rely on, and a listing can't vouch for anything before it ended. Accepted.

## A ticket for a name that passed on (`tests/test_audit_languages.py`)

This test failed its first run, before it was in the suite: one load raised `BadHandle`. A rank made a ticket for a name, and then sent it to that name. We take it that the addressee's host was restarted in between,
so that the name's next worker got a ticket that was not meant for it. Staged alone, a `dumps` that waits for a dead addressee does return a ticket as its host restarts. The ranks now address and send tickets by id. No fault, limit or allowed error changed.

**A second reader agrees**, from the test as it is now: `BadHandle` is the documented answer, and is still never allowed. It is narrower in that tickets for a name are no longer made under faults.
The reader also asked why each rank now keeps 32 handles unread, and not 64. That was changed after the mended test had passed with 64. The faulty host's ranks must fetch something in the 20 s between their return and their node's death,
and a rank fetches only once that many handles have arrived, so 64 left a slow machine less room.

## Scripts in which the registry was never asked

Since [groups are settled](../superseded/settling.md), ending a ticket from before a failover takes one step of the registry's. Eight scripts in `crates/protocol/tests/traps` took no such step, or took every one.
Six now grant exactly that record, or expect the owner to ask to settle, and two in `pairs` withhold it. The second reader found five as strict as before, and three weaker:

| script | what the record now hid | added |
| --- | --- | --- |
| Two in `pairs` | A container's free must also wait for the backup. | The view records the end, and the backup gets from 0 to 11 of the owner's messages. |
| A cancel during a gap | The gap's own list of ended tickets. | The owner is lost before the view has it, and then the next. It fails if an inventory leaves that list out. |

The author's first versions of two new scripts passed with the rule taken out, which only trying that showed.

## Two new keepers that were cut off from each other

With seed 91 of [the harsher mix](audit.md#three-series-of-faults-at-once), two loads timed out and the judge found no cause. [A ticket may wait](../decisions/calls-beside-repairs.md#the-corners) until its value's two hosts
reach each other, but the judge looked only from the caller's host and from the value's *first* owner. Both values had failed over.

| the wait | the keepers then | the cut between them |
| --- | --- | --- |
| 282.9 to 292.9 s | hosts 4 and 1, by the value's own listings | 281.6 to 296.6 s |
| 299.7 to 309.7 s | hosts 3 and 6. The value had long been freed, so only the other values of its group show that. | 296.6 to 311.6 s |

The judge now takes a value's keepers from the listings of its group, the last before the call and any during it. A cut between those two is a cause. In return, the first owner's
point of view no longer counts once those listings show another owner. No seed, limit or load changed, and the record was judged again, not run again.

We then doctored that record. With either cut removed, or ended 6 s before the wait did, its load is a violation again. Moved to each of the 36 pairs of hosts, a cut used to excuse the load for 15 pairs, and now does for 9:
the keepers, and the caller with anyone. Ten other records of three series keep every violation and every excuse.

**A second reader agrees**, having read the change in full. It excuses only a cut between the group's listed keepers that covers both ends of the wait, and has cases that must still fail.

## An ended ticket that holds its value again

The judge had no excuse for three losses, but saw such a ticket only once its value was late, and any silent host puts that deadline off. With seed 93 a value was back for at least 18 s, and late for 3.8.
The record now has the values that each listing shows under an open ticket. Once a load or a cancel has returned, no later listing may show one, whatever the faults. Only a host that is away, or has just returned, is not believed. This is only stricter.

## The ticket of a carried value

With seed 92 of the harsher mix, a cancel timed out while both of its value's listed keepers were well. The maker had fetched that value of 11 kB, so it was carried, and the ticket
[saved it again under a new id](../../docs/internals/tickets.md#carried-handles). The listings show the very next id under an open ticket, on the same owner, and with a backup that was cut off throughout the wait.

The record does not have that id. As a rule the first one is freed before any listing sees it, and the judge then allows any of the owner's backups. This time a listing had caught it.
Such a ticket may now wait for the backups that its maker's host had then, if the maker had just fetched a value of at most 16 KiB, and it is not addressed. That changes the rule for 3 of the record's 1,643 tickets.
The record was judged again, not run again. With that cut removed, the cancel is a violation again. Our first try, which took any backup within a minute, failed that test.

**A second reader agrees.**

## Two scripts in which only the witness heard of a cancel

[That can no longer happen](../superseded/settling.md#the-same-mistake-with-witnesses). They expected the contents to be freed and the ticket to have expired. With the same faults, they now expect the contents to stay, and the container to come back whole.
The second reader found both as strict: each demands one exact outcome, and ends with everything freed.

## A proxy that counted strangers (`crates/transport/tests/sockets/proxy.rs`)

Once in 1,500 runs on starved cores, `a_value_that_came_ahead_travels_once_and_from_the_source_that_sent_it` counted 7 connections where it expects one. Other suites were running on that machine.
A proxy took any free port of 127.0.0.1, and that can be the port of a node that another test has killed, whose peers go on dialing it.

To stage that, we killed 37 of 40 nodes, and left three dialing them. Of 50,000 requests for any port, 242 got one of theirs. With 96 copies on one core, the test then counted 10 to 13 connections in 7 runs of 1,500.
With no such nodes it did so in none of 3,000, at 16 copies on two cores. Proxies now listen on 127.255.0.1, and beside the same nodes none of 1,500 did. No assertion or limit changed.

Two tests still fail on cores that are starved so badly, and are left as they are:

- That test failed once in those 1,500 because the second source was asked. A pull is meant to do that after 20 ms of silence, and the test assumes that the first is quicker.
- `a_source_that_falls_silent_at_any_point_is_passed_over` overruns its one second, as [above](#a-source-that-falls-silent-cratestransporttestssocketspullsrs).

**Read by someone who did not write it.** Only the address changed. Accepted.

## The oracles, as they learnt to judge [any number of losses](../superseded/losing-both-keepers.md#checking-any-number-of-losses)

The new checks and the plot `--losses` failed in these seeds. The first row and the last are real limits of the protocol, which the documents now state. In the others the oracle was wrong. No seed, timing or workload was changed for them, and all stay in `failed_seeds.txt`.

| seeds | what happened | the change |
| --- | --- | --- |
| 3503, 5346, 6100, 7347, 119056 | A gap stayed open: a keeper never heard that it had joined, or the lineage was outgrown. | **Narrower than first written**, and both are now stated limits. The old oracle excused every open gap. |
| 1064 | A ticket counted as ended when a load of it had only begun. | It must have surely ended. |
| 117819 | A drain ended on the word of a keeper that had died, and the other died too. | That first death counts. |
| 47700 | An offered copy was discarded on the word of keepers that had taken it, and had just been replaced. | An older check. Their copies are relied on instead, and must last. |
| 207576 | Both new keepers died after a repair. The oracle had missed that repair, since the owner had not yet seen the view that settled the group. | An older check. It compares only which keepers the owner knows of, and so notes more repairs. |
| 7898 | With backups off, a lone host put a value that was already lost into a container, and was lost too. | **An older check, now wider. The test was right, and this is [a limit of the protocol](../../docs/reference/limits.md)** that we have stated and not fixed: such a container does not keep those contents. |

The simulator must now catch `EndNotRecorded` as a revival, where it used to wait for the leak.

The model's operator used to ask each node once. A real one asks until all have confirmed, which matters now that a witness hears last: three checks saw a leak when both keepers were lost in between.
The model now asks again if any node is lost with the cancel of a container's ticket unconfirmed, and must then find everything freed. That is wider than the case that failed: one loss is enough.

**A second reader** found the changes for 47700, 1064 and 207576 sound, and agreed that the test of the operator was wrong. The change for 117819 is slightly wide, but to a new check, and is left.
Four things were too wide, and are now narrower:

| the reader found | now |
| --- | --- |
| The excuse for 7898 covered contents that were only weakened at the put, containers that merely never left their keepers, and direct holders of the contents. | The oracle records at the put that the contents were lost and that the host was alone, and requires both. Only that container stops holding them, so a free under any other holder fails. |
| After a confirmed cancel, a later inventory could look like an unconfirmed one, earn another sweep, and hide a revival. | The model remembers that all have confirmed. After that, a loss earns no sweep. |
| Every trial now ends by loading tickets, which draws random numbers, so the older failed seeds no longer ended as they had. | Every failed seed runs with both endings (`--plain-ending` is the old one). |
| A keeper's death, or too many sets of keepers, excused its group's gaps for ever. | That ends once the group is settled on live keepers. |

A third person read these four narrowings, and found that each excuses less than before. No planted flaw shows that they catch more.

## When holders began to hold their nests

[The design](../decisions/nests.md) has its own page.

| test | before | now |
| --- | --- | --- |
| `test_ls_shows_the_ticket_of_a_lost_container…` | After both keepers died, `lost` was 1 and the ticket's size was *lost*, because a witness remembered the container. | Nothing remembers it, so the test waits for the expulsions. The ticket's size must be that of the whole nest before, and of the surviving contents after. |
| `test_a_ticket_waits_for_no_host_but_those_that_are_documented` | A container's open ticket could wait for any one host besides the container's two. Its reusable ticket could wait for none. | Both may wait for the keepers of the contents, and for no other host. **That is wider for the reusable ticket,** whose load now checks each value. |
| `test_a_containers_ticket_comes_back_whole…` | The contents could be lost. | They must be there. |
| The judge, of a ticket's wait | Any silent host excused a container's open ticket. Only the container's keepers and the addressees excused its other tickets. | The keepers of the nest and the addressees excuse each kind: narrower for open tickets, and wider for the others until [that was narrowed](test-changes-recovery.md). |
| The judge, of freeing | Contents could wait for a backup that their container's put had gone round. | They can't. They can wait for a host that held the container. |
| The judge, of an ended ticket | It must not hold its value again. | Nor any value in its nest. |
| The vandal | It put values with forged handles inside. | That call has gone, and it forges `required` in a load. Its seeds are the same, but they now draw other sequences. |

## The transport's tests, when [TLS](../decisions/tls.md) replaced the handshake

These named places in the old handshake, or spoke it. No time limit or seed was changed.

| test | the change |
| --- | --- |
| `a_flipped_bit_anywhere_is_caught` | Flips every third byte of the new handshake and the first frames, as before, and runs both ways of sending. It flips each piece's last byte and every byte of its tag. |
| `a_source_that_falls_silent_at_any_point…`, `a_stalled_puller…`, `answers_come_back_in_order…` | The same point in the exchange, found by measuring the handshake. |
| `a_source_that_is_idle_again…` | Allows two handshakes' bytes, which were 256. |
| `a_recorded_handshake_is_worthless` | Replays both sides of TLS, and mirrors the dialer. |
| `another_version_gets_only_a_greeting` | Now `another_version_is_told_so_and_gets_nothing`. |
| `garbage_before_or_after_the_handshake…` | An outsider can no longer make a frame that passes, so it sends what looks like one, and no answer at all may be believed. Frames that pass are sent by the new `senseless_frames_under_a_good_seal…`. |
| `a_link_is_a_clean_socket…` | Now `a_link_is_encrypted…`. |
| `listening_beyond_loopback_needs_a_secret` | Removed: the transport always has one. `tests/networks/test_security.py` still checks the refusal on a real node. |

## With spilling

A second reader's verdicts are [on their own page](test-changes-sick-hosts.md).

| test | before | now |
| --- | --- | --- |
| The judge, of a put with no timeout that took over 10 s | It needed the cause of a `Timeout`, which no shortage of room is. Seed 2 failed on a put that waited 10.7 s on a full host with a full disk, and succeeded when the disk came back, as documented. | That wait is also explained if that host's disk was full or slow throughout, and its memory was full enough to explain `StoreFull`. The same record was judged again. |
| The simulator's oracle | A living keeper has every held value, and only deaths explain `ValueLost`. | The same, but for copies that `--damage` has struck: see `oracle/damage.rs`. Without that option no rule changes. |

## A listing just before two hosts are parted

`test_every_promise_holds[early-repair]` failed once with every promise held: no listing showed a group whose keepers were then parted.
There was one. Its first value was put 50 ms after the last listing before the cut, and the next listing met the cut, and so ended after the repair.
The check now takes one more listing, a second before each such cut. The faults, their times, the load, the seed and the test's demands are as they were.

A second reader agrees that the test was wrong, and that it is as strict. In that record the group's puts were saved until the cut, and again 2.7 s after it, with another backup. The judge is unchanged, and only gets one more listing.
But the demand still rests on chance, since this seed parts a host whose workers began 2 s before. The new listing takes 0.92 s of its second, as that host is delayed, and the group may hold no value just then.
The run's first seconds were repeated six times at the load of 16 cores, and each listed the group. One run at the load of four cores, with a second extra listing, did not. A sure test would part two hosts that are known to share a value.

So the extra listing was taken out again, and that demand moved to a new run, `parted-keepers`, which parts two hosts twice: the second time after 70 s of load.
`early-repair` has its faults, times, load and seed as before, and must still keep every promise. So must the new run.

A second reader finds the suite as strict: both demands are still made, and the judge counts them as before. At the load of four cores the new run kept every promise, and parted the keepers of two groups.

## A failure whose name was lost

One of the newest tests of bugs 34, 35 and 137 failed once on busy cores, in a run that was cut off before it said which. About 150 runs by the same reader did not show it again,
nor did 48 runs of twelve of those cases, eight at a time on two cores. Its cause is not known.

## Two copies are not three (bug 243)

`a_put_with_three_copies_goes_round_the_third_of_three_hosts_long_before_it_is_expelled` and `a_put_with_three_copies_goes_on_with_two_hosts_however_often_the_third_is_expelled` demanded that a put return with two copies of three, which breaks a promise.
The first one's successor makes the same demand of four hosts, in the same 4 s, and has three wait. The second one's demands `NoBackup` with two hosts, and three copies after each of the same twenty returns.

The oracles of the simulator and the model checks asked for two copies of a saved value, and now ask for `copies`. They allow `NoBackup` for a put when fewer hosts than `copies` are staying, where it was fewer than two.
Under a steady fault, the simulator likewise lets a put wait when fewer hosts than `copies` are fit. With one or two copies every demand is as it was.

A tester read these changes. The oracles ask more of a saved value, and excuse a put only where it can't have its copies. `steady.rs` already asked nothing with fewer than two fit hosts, so its new excuse applies only with three copies or more.
Of four hosts, the silent one need not have been in the put's first group, so that test now tries each of the three in turn.
A second tester checked that change, and ran it. Both old cases remain, with the same times and demands, and two are added, so it is stricter.

## A failed disk is no proof of loss

The case `[every block]` of `test_a_last_copy_that_never_reads_keeps_no_other_value_from_its_backup` was the expected failure of [bug 9](../bugs/009-read-errors.md). It shared the demand of `[one block]` that the unreadable value raise `ValueLost` while its host lives.
That would be wrong: the disk may come back, as `test_a_long_outage_of_the_whole_disk_is_not_taken_for_a_bad_block` shows. `test_a_last_keepers_bad_disk_keeps_no_other_value_from_its_backup` replaces the case. It gives the backup the same 15 s, with three unreadable values in place of one, and a hung disk too.
It demands `Unavailable` meanwhile, `ValueLost` once that host is dead, and every value if the disk recovers first. The case `[one block]` is as it was.

A tester checked this. The old demand contradicts that test, and the new one keeps the limit, the death of the owner and the check of the sound value. It is as strict.
The same tester checked the excuse for a load that is taken back, in the model's `rest.rs` (bug 35). It only gained a condition, so it is stricter.

A group may now have more keepers than `copies` ([bug 280](../bugs/280-failed-disk-beside-an-absent-keeper.md)), so the view no longer asserts otherwise. The simulator's `check_is_no_shorter` lets such a group fall to `copies`, and is as it was for any other.
It still demands exactly `copies` at rest.
A second reader agrees: for a group of up to `copies` the check is the same, and a larger one still can't fall below that but by deaths. The check at rest counts only keepers that stay, so with the view's bound gone nothing would notice a draining one that was kept as a surplus.
The simulator never stalls a pull, so only a damaged copy can give it a keeper too many. The tests of bugs 280 and 327 cover the rest.

## A host that ends its own membership (bug 109)

The simulator's oracle took it for a fault if a node ended its membership before its lease was marked or revoked. It now allows that within 10 s of the end of an unbroken pause of `expel_after`,
which it knows from the faults that it caused. Promise 4 demands that expulsion.
That took a node which was paused before it heard of its join for one that had ended, and then failed seed 228 of `--damage` for a sound group. It now applies only to a node that has run, so it excuses less. A second reader agrees: the change only adds a condition to the excuse.

A tester found that too lenient. It also excused a node that had been suspended with all the others, or whose lease had been missed before its pause ([bug 300](../bugs/300-suspension-after-a-cut.md)).
The oracle now demands as well that a peer has marked the lease as missed since the pause began. The simulator pauses machines one at a time, so the suspension of a whole job is left to the other tests.
Another tester finds that stricter than before: it only adds a condition to an excuse, and the mark is taken from the registry's own writes.

## Two expected failures of bugs 20 and 22

`test_a_node_that_restarts_on_it_waits_though_all_who_know_better_are_silent[is new]` demanded that a new host does not join while the members are silent. They may be dead, and then it must. The wrong answers are what matters, so
`test_a_new_host_calls_no_name_unknown_while_all_who_know_better_are_silent` has the same faults, lets it join, and demands `Unavailable` of all five calls that could give one. The case `remembers` is as it was.

`a_restore_that_cannot_hear_a_newer_edition_does_not_serve_the_older` demanded that the restored *record* lacks the older edition. That edition must stay, since it may be the newest, and it is the lookup that refuses it.
The test of that name in `tests/test_old_registry.py` demands the same of real nodes, and that the edition is served once the hosts are back.

A tester finds the second as strict: it fails if the older edition is served, and now on real nodes. The first is not as strict by itself. A host that may not join can't vote, give out ids or misread a ticket, and the five calls cover none of that.
So the tester added two expected failures, which [bug 20](../bugs/020-node-starts-on-an-old-registry.md) names. The old case also went on to a restore and a lookup on the new host, which the new one does not.

## MPI, Dask and Fortran (bugs 227, 275 and 239)

The MPI scene `mixed` gained a last broadcast, which Fortran can't read. Dask's fixture `client` was split, so that a test can restart its node. `compile_fortran` takes more flags, by default none.

A tester finds them as strict. The scene keeps every step, and its check for leaks still comes last, with the workers open. The fixture still demands an empty store while Dask is up.
The tests that call `dask_on` make that check themselves.

## Drafts and enumerations (bugs 61 and 40)

Two tests of windows in `crates/shm/tests/fork.rs` now call `seal`, since nothing reaches the store before it: one in place of `detach`, which has gone, and one before it reads the store.
`test_a_buffer_whose_ring_only_another_process_has_cannot_write_to_a_sealed_draft` lost two skips, which kept it to processes in which the first fix saw no registration.
`test_an_enumeration_is_known_again_though_its_values_print_differently` gained three cases.

A tester finds them as strict. Every assertion is as it was, and a child's write that reached its parent's window would still be sealed and seen. The second now runs in more places, and the third keeps both of its old cases.
Those two fail on a build from before the fixes.

## The result of a native asyncio call (bug 224)

`Call.resume` now says only whether the call has ended, and `Call.result` gives its result or its error. Two tests that drive a call by hand were changed to match, and demand the same:
`test_a_call_that_is_given_up_as_it_borrows_another_workers_handle_leaks_nothing` and `test_a_process_that_outlives_its_node_ends_a_ticket_that_it_never_got`.

A tester finds them as strict. The first gives the call up after the same turns, and now also covers one that has ended with its result untaken. The second still demands `Expelled` of the first resumption, and that nothing stays.

## Inner pickles in a try that is thrown away (bug 58)

`test_an_inner_pickle_that_cannot_be_seen_ends_with_a_container_that_was_loaded` also demanded that an unseen ticket ends with a put that fails, or with a first try. That ticket can't be told from one that was kept aside, which was freed early.
Those two demands are now an expected failure, `test_an_inner_pickle_that_cannot_be_seen_ends_with_a_try_that_is_thrown_away`. `test_an_inner_pickle_ends_with_a_put_that_fails` makes the first of them for every pickle that can be seen.

A tester finds the trade needed: `test_an_inner_pickle_that_is_kept_aside_holds_its_value_though_the_put` demands the opposite of a ticket that looks the same, and an early free is the worse fault.
But a third demand had gone: that a container which was pickled twice, with an unseen pickle, can be fetched again and again after its handle is dropped.
`test_an_inner_pickle_that_cannot_be_seen_serves_a_container_that_was_pickled_twice` makes it again. Every old demand is now made somewhere, two of them only by the expected failure.

## Unpicklers, inner pickles, long sends and tickets (bugs 34, 101, 58, 38 and 96)

Five tests lost their marks of expected failure, with their assertions as they were. One of them gained a check that nothing is left, and one is no longer marked slow.
The tests that write garbage say `staged_as: None` where they said `is_withdrawn: false`. A tester finds them all as strict. The garbage has no staged message and no `Release`.

## Expected failures in namespaces, and the quorum (bug 25)

`isolated` in `tests/support/network.py` reports a marked test as xfailed once its inner run has exited with 0. A second reader finds that it could hide a failure, since the outer run takes the mark too.
An inner failure, or a strict unexpected pass, raises an `AssertionError` that would pass for the expected one, unless the mark has `raises`. The marks so far all have it, so nothing was hidden. `isolated` now refuses a mark that is not strict, or whose `raises` would cover that error.
The same reader agrees with keeping the highest renewal: a count only rises for one node id, and what is told of an expelled one is dropped.

`test_a_lookup_gives_no_older_edition_while_half_of_the_hosts_are_cut_off` needed a publish to succeed on the half that now has no quorum. It now has two cases.
In one the publisher's half wins the tie, and the old demand stands. In the other the publish must be refused. Both go on to expel the publisher's half.

A tester finds both changes as strict. Without the quorum, one case gets the older edition and the other's publish is not refused. The guard only adds a refusal. It does not see a mark on a single parameter, which no test in namespaces has.
Three of the new tests pass without the quorum too: `test_new_hosts_do_not_outvote_one_that_knows_better`, `test_the_second_of_two_hosts_goes_on_once_the_first_is_expelled` and `test_a_host_that_joins_beside_a_silent_one_knows_a_spent_ticket`.
They bound the new rule, and don't show the bug. The first fails on a build with no hearings.

## Room for parcels, and a fork after the node's death (bugs 203 and 298)

Bug 298's test lost its mark of expected failure, and is otherwise as it was. One of bug 203's new tests was given another seed for the bytes that it compares. A tester finds both as strict.

## A group that is aimed across a steady cut

In a steady fault, no group might change its keepers after 12 s. Seed 802 of `--aimed --steady --actions 1500` failed that at 6d877da. Two hosts that shared no group had been cut apart for 14.6 s when one opened a group aimed at the other.
It had had no cause to try that host, and began to replace it 2.3 s later. That is right, and the oracle was wrong.

An aimed group may now change later, but only while it names a follower that is cut off from its owner, and only within the 5 s of a repair from the first time that this owner had that follower in any group.
So each pair is excused once, and an owner that aims across the same cut again is still caught. All else is as it was. At 6d877da, the seed passes with this change alone.

A tester read the change, and agrees that the old demand was wrong. Ordinary groups, pauses and crashes are judged as before, and so are the deposing of an owner and repeated tries of one newcomer.
The excuse is bounded, but in two ways it is wider than it need be. It covers any change to the group in that time, and not only a step towards replacing that follower. And an owner has met a cut only once it has had that follower,
so its first aim is excused even if it knew of the cut in another way. Both bear on progress alone. The seed passes, as do 1,000 new ones. No flawed build was run against the new check.

## Waiting for the commit of an `unpublish`

`test_an_unpublish_that_straddles_a_restore_is_made` knew that the commit had been made because the record was shorter. Since the fix of [bug 242](../bugs/242-restore-frees-a-republished-checkpoint.md) it is not.
The test now counts the writes to that key, and so waits for the same moment. Its faults and demands are as they were.

The tests of [bugs 370](../bugs/370-a-seen-removal-is-undone.md) and [380](../bugs/380-second-try-returns-false.md) waited for that commit with a `lookup`. A removal that was looked up is no longer undone, so they would never reach the second try that they test.
They now count the writes too. `test_a_removal_that_was_seen_outlives_a_restore` then looks, in each of three ways.

A tester who did not write it checked the change to `test_an_unpublish_that_straddles_a_restore_is_made`. The fifth write is the removal's commit, and the wait demands exactly that count, so it can't pass at a later moment. The faults and demands are the same, and it passes. No flawed build was run against it.

## A take-over on a host that is cut off (bug 140)

Four tests made a take-over on one host of three that was cut off from both others, and needed it to return. That is the cause of [bug 140](../bugs/140-names-on-an-old-registry.md): nobody else knows of it, so no rule can fence the old worker after a rollback.
Three of them used it only to keep a host from hearing of a take-over. They now do that with a quorum, and their demands and limits are as they were.

- In `test_senders_follow_a_name_to_a_host_that_they_cannot_hear` and `test_a_take_over_is_not_missed_because_its_host_was_expelled_before_it_could_tell`, the sender's host is cut off during the take-over, and the successor's from then on. The sender still never gets the announcement.
- `test_a_restore_just_after_a_successors_host_has_gone_gives_no_name_back` has four hosts, and loses the two that heard. It still fails without the fix of bug 335.
- `test_a_take_over_on_a_host_that_is_cut_off_outlives_a_rollback` lets the `connect` raise `Unavailable`, and then demands that it has left the record alone. If it returns, the demand is as it was, and the test still fails without the fix.

A tester who did not write them finds the four as strict: three still fail when the code that they guard is taken out, and the fourth on the code before the fix.
None failed without the second check for a quorum, after the swap. `test_a_holder_that_was_refused_stays_so_when_a_take_over_loses_its_quorum` now demands the `Unavailable` that only that check gives.

## One restore beside a repair (bug 337)

`test_a_lost_take_over_takes_no_old_worker_for_its_successor` pauses a host, which began repairs, and then empties the registry. In one run of five, a node then saw two views with one number, and the cluster stalled again after the restore.
b62cfcf gave it `--copies 1`, so that no view was being written then. That was wrong: it changed the workload of a fault test, and hid [bug 556](../bugs/556-a-restore-misses-a-late-answer.md).
The bug is fixed, and the test is as it first was. It had failed 15 runs of 30 on four busy cores, and now passed 30 of 30.

## A send to a program that had yet to connect

`test_the_room_of_a_fetch_that_another_thread_has_overtaken_comes_back` started a program and sent to its name at once. On a crowded core the program had not connected in time, and the send raised `PeerGone`, as it should.
The program now prints a line when it has connected, and the test reads that first, as the file's other test does. No limit, load or check has changed.
A tester who did not write it checked this change. It adds only a wait for the program's first line, before any fault: the sizes, limits and assertions are as they were, so the test is as strict. It passes.

## A drained host is no backup (bug 447)

The model's and the simulator's oracles let the making of an open ticket fail with `NoBackup` only in a view of one member. They now let it if, for the group of one of the ticket's values or of their nests,
only one member is a keeper or is not being drained. That is the fix's own cost. With nobody being drained, they allow no more than they did.

A tester read both oracles. With nobody being drained, they need a view of one member as before, and now also a value with a group, so they allow no more. They repeat the node's own rule, so they would not catch a mistake in it; the two traps beside them fix its edges. Neither was run for this.

## A name that is given back

`test_a_take_over_that_gives_up_as_a_member_leaves_takes_nothing` waited for the name's record to be the same to the byte. It [must now differ](../bugs/445-a-late-claim.md), by a nonce, so the test waits for it to name the same worker.
The `publish` that follows still needs its seal to be good. Nothing else has changed.
A tester finds it as strict, by reading.

A tester read the change, and ran the test. It still needs the same worker's id, whole, and the `publish` checks the seal. It is as strict, but for the nonce.

## A backup that goes during `dumps`

The oracles of the model and the simulator allow [the new reason `BackupGone`](../bugs/542-a-waiting-dumps-is-confirmed-by-a-lone-host.md) for an open ticket, exactly where they allow `NoBackup`.

A tester read the change. `BackupGone` is allowed under the same condition as `NoBackup`, and the node raises it under a narrower one. No wrong answer is excused, but an error is allowed where a success was needed, which is the fix's cost. It was not run for this.

## A page that was a second old

`test_the_page_shows_what_is_wrong` expelled two hosts and looked at the page at once. A node serves a snapshot again for a second, so a quick browser saw the one from before.
That step now waits for the snapshot, as the test's other two do. What the page must show is as it was.

A tester read the change, and ran the test. It adds a wait for the same fact in the snapshot, and the demand of the page is as it was. The page may now take as long as that wait to show it, and no promise is made of that.

## A cached pickle that has expired

`test_a_cached_pickle_whose_value_has_gone_is_not_put` demanded that a put refuse any object with an expired inner pickle. That [refused sound objects](../bugs/058-handle-in-an-inner-pickle.md), which only keep an old state.
`test_a_cached_pickle_whose_copy_of_a_carried_value_has_gone_is_not_put` demands the same error where the program still has the handle. `test_an_old_pickle_of_a_dropped_handle_is_put_as_any_bytes_are` has the old case, and demands `HandleExpired` of the load.

A tester ran the new tests with and without the mend. The old demand was too wide: bytes that hold an expired pickle may be put, and the load still raises. But the pair is **not as strict**. The old test's object, which has a dropped handle and gives its cached pickle as its whole state, is no longer put at all: the second test puts only its bytes. Such a put is now confirmed, and can't be fetched. And the first test has only the very handle that was pickled. With one that was loaded from the pickle, or copied, the program has the handle and the put is confirmed all the same (bug 582). That case needs a test.
So the old test is back as it was, and expected to fail, and `test_an_expired_pickle_that_an_object_was_read_from_is_not_published` has the other cases.

## Values that are no longer pulled again (bug 342)

`test_values_that_find_no_place_beside_the_store_are_pulled_again` is now `test_any_amount_of_values_can_be_set_aside`, since they are kept. Only its name has changed.

A tester compared the two, and only the name differs.

## A check of the changed tests of bugs 338, 370, 380 and 350

A tester who did not write them found the changed tests of bugs 338, 370 and 380 as strict as before: each fails in a build with its rule taken out.
The restart test of bug 350, which was moved into a function that two tests share, keeps its faults and demands.

## The truth of a handle to a single element (bug 421)

Two expected failures demanded opposite answers of one call: false for `flags[0] = handle`, and true for `bool(handle)`. The first stays as it was. `test_a_handle_is_true_to_a_caller_that_has_also_asked_for_its_array` is replaced by `test_what_a_handle_answers_does_not_depend_on_who_has_asked_for_its_array`, which demands the element before, at and after that call site. The line of `test_a_list_of_handles_to_single_elements_is_their_data` that demanded a true handle went for the same reason. A new test demands that of every other kind of handle.

## A restart while a pool reads (bug 424)

`test_a_restart_between_two_handles_of_a_result_costs_neither` demanded that a handle outlive the node through which it had been loaded. No handle does: the same restart a moment later, with the result not yet collected, gives `Expelled` as promised. What was wrong was the ticket that stayed, which is all that the script of bug 561 checks. `test_a_restart_while_a_result_is_read_leaves_no_ticket` has the same fault, before, between and after the two handles. It demands `Expelled` of those that were read, the right bytes of the rest, and that nothing is left.

## An array in a message (bug 786)

`test_an_array_inside_a_value_or_a_message_comes_out_as_it_went_in` compared a message's array with what plain pickle makes of it, and so demanded the lost byte order. It now compares it with the array that was sent, as it already did for a value. Its seeds and arrays are as they were.

## A shuffle's tickets (bug 425)

The fix [was undone](../bugs/425-dask-shuffle-leaves-tickets.md), so the `cancelled` and `killed` cases of `test_a_shuffle_holds_its_handles_and_leaves_nothing` are now `test_an_abandoned_shuffle_leaves_nothing`. They demand the same, and only the leak is expected.

## Lists of single numbers (bug 421)

Part of the fix [was undone](../bugs/421-list-of-scalar-handles.md), so the four cases of `test_a_list_of_handles_to_single_elements_is_their_data` with integers and reals are expected to raise. For a long double, the next test demands `TypeError` in place of `Refused`.

## The simulator's oracle for rollbacks (`testing/sim/tests/rollbacks.rs`)

A second reader finds the oracle sound: it builds the family tree from the writes that it watches, and not from the digests that it tests. It passed 3,000 seeds, of which 387 met a fork, and caught the planted flaw throwing a copy away in 101 seeds of 1,000. An added check showed that no running node's view falls back to none, which would have blinded it. It judges each process alone, so not a restarted node against its file, and it asks for no progress and knows nothing of names.

## The first tests of bug 460's second fix

Their author changed two new tests after they had failed with the fix in. One has one to three outages where it had one to four, so the fourth is now a test of its own that is expected to fail.
The other allows 42 s for an expulsion through four outages where it allowed 40, which is the fix's cost. Somebody else saw both fail without the fix, as they are now.

## A second reading of the shuffle's tests, and those of bug 421

A tester who did not write them read the changes for bugs 425 and 421. The abandoned shuffle's cases keep their workload, their check of the result and their demand that nothing is left while Dask is up, and only the leak is excused; with listed handles both fail as expected, and the two other shuffle tests pass. The four cases of 421 keep their demands, and only `TypeError` or `ValueError` is excused, so a wrong value would still fail. The long double's case still demands an error, though no longer one that says to fetch.

## A gate that closed too early

`test_an_unpublish_outlives_an_edition_that_a_restore_discarded` counts a node's requests, to stop a `publish` just after its commit. Under load it stopped it before, in 37 runs of 281, probably since the node's first put changes the view.
That node now publishes another name first, as in the tests beside it, and it failed in none of 112. A second reader found that this comes before any fault, and that the faults and demands are as they were.

## A retry that waited for its value to go

`test_an_unpickler_with_its_own_table_has_not_spent_the_tickets_of_those_inside_it` waited for an empty store between the interrupted load and the retry. With [bug 317](../bugs/317-interrupted-after-an-inner-pickle.md) mended, the ticket would hold its value, and that wait would fail.
It now waits as the test beside it does, fetches the value after the retry, and then demands an empty store. Both cases still fail as expected, and pass with an unpickler whose `find_class` calls its base's.

## A task's exception (bug 783)

`test_a_handle_in_an_exception_that_is_raised_while_no_backup_can_be_made` waited for the task to end while no backup could be made. No promise says that it does, and the fix has it wait.
The test now lets the fault last for 3 s after the task has raised, demands that the workers answer meanwhile, and makes the same demands of the exception. It has a second case, an `async` task. Both fail without the fix.

## The simulator's oracle and withheld copies

The fix of [bug 543](../bugs/543-a-repair-throws-away-the-last-bytes.md) has a keeper withhold a copy that it used to discard. The oracle took any bytes on a keeper for a copy that it could give, so seeds 100155 and 100559 of `--damage --ambush --actions 1500` failed.
It now judges the withholding exactly as it judged that discard. The later discard must still not take bytes that a worker carries. The simulator's pulls get nothing from such a copy.
A second reader found that `check_is_kept` and `check_mended` still counted a withheld copy as present. They now count it as none until it is served again, and both seeds are kept. Seeds seldom serve a copy again, so they don't test that.

## The simulator's oracle and stalled repairs

With `--slow`, a keeper may lack a value whose repair has stalled there ([bug 403](../bugs/403-a-slow-keeper-as-its-own-newcomer.md)). A second reader found that excuse too wide: an owner that replaced a living keeper with a newcomer that lacked values passed 1,000 seeds.
Now no view may leave a held value with fewer copies on living keepers than it had good ones, up to `copies`. That catches the same fault in 10 of 200 seeds of `--slow --ambush --actions 1000`.
A newcomer that once had the value counts though it has just died or been called dead, since its owner can't know (seed 48, with `--damage`).

## A holder that is refused

`test_a_holder_that_is_refused_is_told_and_is_not_given_the_name_back` demanded `Refused` of a holder whose rival had already given up. That cost a sound worker its name, which is [bug 861](../bugs/861-an-old-name-record.md).
In that case `test_a_holder_that_publishes_keeps_its_name_through_a_take_over_that_was_given_up` now demands that the `publish` succeeds. The old test makes all its demands while the rival is still trying, beside 60 other names, and allows 5 s for the name to be freed.

## Swaps of over 32 MiB (bug 530)

The second fix [was undone](../bugs/841-set-aside-values-and-fetches-add-up.md), so the case of `test_two_hosts_swap_messages_that_nearly_fill_them` with stores of 80 MiB is expected to fail again, as it was before.
`test_three_hosts_pass_such_messages_round` came with that fix and went with it. A test of five hosts that all send to all is expected to fail in its place.

## A fetched copy that a repair has no room for (bug 842)

`a_repair_keeps_a_fetched_copy_only_within_the_capacity` demanded the discard that was the bug. It now demands that the copy is withheld, and served when its replacement has come. It still demands the pull, and that the copy does not count before.
The drivers of the protocol's tests and of the simulator end a pull on `Withhold`, as the daemon does. The simulator's also ends one whose old copy it evicts: it used to finish that before taking the `Discard` (seed 5186 of `--aimed --tight`).

## An array of one element that had to be true

A fix of [bug 856](../bugs/856-a-handle-to-a-numpy-scalar-is-true.md) gave two elements to the cases `np.zeros(1)` and `np.ma.zeros(1)` of `test_any_other_handle_is_true_and_prints_as_a_handle_without_a_fetch`. A tester found that the test had not been wrong. The fix was undone, and the test is as it was.
The four false cases of `test_a_handle_to_a_numpy_scalar_or_one_element_sets_a_flag_as_that_does`, which came with the fix, are expected to fail.

## Second readings of those

A tester reran seed 5186 with both drivers, and read that the daemon can't take the old one's order. The same tester found the oracle stricter, and the capacity test and the other drivers as strict.
The simulator is still weak on replacements: in 100 seeds it never caught a node that counts a withheld copy as kept.

## A pause that begins with a long outage (bug 863)

Its fix was undone, so its test is expected to fail. One assertion became two, so that only the late expulsion is excused.

## A wrapper that is let go of (bug 787)

`test_a_wrapper_that_is_let_go_of_keeps_no_thread_or_descriptor` failed once in CI. Since bug 851, a wrapper that has waited ends in a callback of its loop. The test's `sleep(0)` resumed ahead of that callback, and it then blocked the loop.
So it failed whenever its last fetch happened to wait. It now also makes twenty wrappers that are sure to wait, which failed it with `sleep(0)`, and sleeps for a millisecond. Its demand and its limit are the same.
A second reader agreed that the old test was wrong, saw the new one fail without the fix of bug 787, and found no way for it to fail by timing.

## Restores after lost joins (bugs 980 and 951)

Nine tests in `tests/test_repeated_restores.py`, and the last three in `tests/test_restore_races.py`, lose views in which hosts joined, kill those hosts, and restored with `--without` some other host. So they demanded bug 980, since no member can tell a dead newcomer from one that is cut off.
Each now names its newcomers too. Nothing else in them has changed.

`test_a_new_node_loses_no_message_though_no_host_was_left_out` demanded the same of a plain restore. That case now demands the refusal, and names the lost node. Two new cases still have the id given out again, by a registry that goes back unnoticed. All three demand the same 20 messages.

The impostor of `inside_an_authenticated_link` now gives the token of the member that it claims to be. Otherwise it would be turned away before its garbage was read.

## The simulator's driver and spares that await a replacement (bug 1090)

As in the daemon, a repair now evicts no such spare of its own group, and the room of the old copy counts for the new one.
Seed 100242 of `--aimed --tight --actions 1500` then failed. A worker carried such a spare, so its node stopped the pull with a second `Withhold`, and served the copy in the same step. The oracle took that for a discard.
The driver no longer reports a `Withhold` whose very next notice would be the `Serve` of the same copy. Any that lasts beyond its step is judged as before.

## A namesake of an expelled host (bug 864)

`a_namesake_leaves_a_host_that_has_lacked_the_registry_until_it_was_expelled` had two copies on three hosts. So that host's copies had been replaced before the namesake came, no view named it, and nothing could be lost.
It now has one copy, so the host is still a keeper, and another host holds the value. Its times and demands are the same. The members now consult for real, as only the namesake did.
`the_address_of_an_expelled_host_is_free_once_it_keeps_nothing` has the old scene, and shows that the view has no such host and that the value's group is not lost.

## A lossy host in the protocol's tests (bugs 747 and 914)

`a_newcomer_whose_pulls_only_trickle_is_replaced` and `a_backup_that_gets_nothing_is_replaced_before_a_second_host_may_die` were expected to fail. They only withheld a value and let time pass.
The first was then the very history of a sound host that pulls a long value, which must not be dismissed. The second demanded at 8 s what `a_backup_that_never_gets_a_value_is_replaced_though_it_is_not_found_slow` forbids until 30 s, after the same steps.
Each has one more line, in which the host does what its driver does: it says that the pull crawls, and loses a trial if the owner asks for one. Their demands and times are the same.
`test_a_repair_leaves_a_host_that_loses_large_packets_within_10_s` shows the whole on real processes.

## The time that the judges give a repair (bug 2)

The promise is 5 s, plus the time to copy the group. Both judges gave more. Each change only takes an excuse away, and none found a bug.

| judge | it gave | it now gives |
| --- | --- | --- |
| The audit's `repair_seconds` | The time to copy at 20 MB/s: up to 55 s at full load. | The same, but at most 9.5 s in all. It already demanded that keepers which die so far apart lose nothing. [A busy machine copied a host's 2 GB in 1 to 2 s](repair-figures.md). |
| The audit's `explains_wait` | The 5 s twice: a call could end 5 s after its repair was due. | It must end when that is due. |
| The check, under `delay` | A round trip for every four values, a figure that was fitted to a red run. An instant of delay earned all of it. | One for every six, and never more time than the delay lasted. |

**Why a delay needs some allowance.** A repair pulls at most six values at once from the same sources (`daemon/repairs.rs`), and each takes a round trip, which is then 0.3 s. So that is the least time in which such a group can be copied.
With no allowance, CI's record of `crowd` holds with between 1 and 2 s to spare, which is too little to rely on. The twelve other runs have over 2.5 s.

**What was run.** The records of a whole CI run hold under the new judges: the check's 14 runs with no planted flaw, and both of the audit's. Fresh runs of CI's seeds held too: the audit's two, and the check's `crowd`, `lost-hosts`, `early-repair` and `partitions` on four cores.
So did the audit's `full-hosts` at a tenth of the full load, where the 9.5 s was the limit for every fault. The whole load was not run, and a group that truly takes longer to copy there would be a false alarm.

**Tests.** `test_a_ticket_waits_for_a_dead_keeper_only_until_its_repair_is_due` and `test_a_delay_excuses_no_more_time_than_it_lasted` fail with the old judges. One case of `test_a_repair_has_the_time_to_copy_its_group` now allows 7 s, and not 8.

**What is left.** The audit still gives every value the time of the largest group on the failed host, and gives it again when a fault ends.

## A cut with a way round (bug 912)

`test_a_cut_with_a_way_round_shuts_nobody_off` demanded that every far host log a detour in an idle cluster. Only the search for walls made each of them dial, and [that is undone](../bugs/912-two-walled-hosts.md).
It now demands that each far host fetch values from across the cut. Its timing, and its demand that nobody be shut off, are as they were.

## Second readings of the changes for bugs 2, 747, 864, 914, 951, 960 to 963, 980 and 1090

Each reader had not written the change, and read it without running it, unless this says otherwise.

- The twelve restore tests, the impostor and the test of bug 864 are as strict as before. That of bug 951 is stricter, and its three cases were seen to fail on the old code.
- The two tests of a lossy host keep their demands and times, but are now told of the crawl. Only the test on real processes shows that such a host is found, and that fails on the old code.
- The judges only lost excuses. The audit's margin for a ticket call that waits was not measured.
- Seed 100242 was a false alarm. The driver's silence was a little wider than it needed to be.
- The test of bug 960 now also demands an empty store, and that of bug 961 excuses no error. That of bug 963 has its old case as the first of seven.

Since the fix of bug 1040, a sweep ends a held commit after 4 to 8 s in the fixtures `day_1` and `unswept`. Their slowest test takes 3.3 s in all.

## A larger side that gets no full packets (bug 912)

`test_no_repair_goes_to_a_larger_side_that_gets_no_full_packets` became an expected failure when the search for walls was undone, but passed in 3 runs of 8: the rule of bug 914 can get round four such hosts in time.
A tester forced the case. The values are put before the third host joins, and there are ten far hosts. Its limits and demands are the same, and it then failed 24 times of 24. A second reader found it harder to pass than before.

Another reader accepted the change to `test_a_cut_with_a_way_round_shuts_nobody_off`, but noted that it no longer proves that a detour was used.

## A check that could not start

`test_every_promise_holds[crowd]` failed once with `EFAULT` from `execve`, before its check had begun. The checks are started from threads while pytest sets a variable for each test, and a child of `vfork` reads its parent's very environment.
They are now given a copy. Nothing else in the test has changed.

## A bridge whose address changed

A bridge with no address of its own takes the lowest of its ports', which are random. So adding a host could change it, and cut the earlier hosts from whatever listens on the bridge, such as etcd, until they asked for it again.
The bridges of `tests/support/network.py` and `tests/networks/test_detours.py` now have fixed addresses, as the audit's has. No limit, timing, load or seed has changed.

## Keepers that joined together

Since the fix of [bug 1540](../bugs/1540-a-keeper-retreats-onto-a-rival.md) they don't retreat. `so_do_two_that_joined_together` and `test_so_do_two_come_back_whose_workers_have_saved_values_since` make the same demands in the same time, and are expected to fail, under bug 1150.
A new test runs the second with one keeper. A second reader found the set-up, times and demands the same. The Rust test now stops at its first failing case, so a later case is no longer run.

## A result's copy

The deep copy that mended [bug 1425](../bugs/1425-a-result-ends-with-the-users-worker.md) for objects is undone. The case `in_an_object` of `test_a_result_outlives_the_worker_that_put_it` makes the same demands, and is expected to fail. A second reader found its body unchanged, and the mark strict and narrow.

## Masked arrays in cloudpickle's copies

The fix of [bug 1590](../bugs/1590-a-settled-fill-value.md) undid a digest. `test_cloudpickles_copy_serves_though_it_has_a_masked_array` and `test_cloudpickles_enumeration_serves_though_it_uses_a_masked_array` are unchanged, and are now expected to fail, under bugs 1533 and 1534. A second reader found both bodies unchanged and the marks strict, though they accept any `AssertionError`.

## A repair beside a queue of fetches

The case `loss` of `test_a_repair_moves_on_though_its_owner_has_a_queue_of_fetches` failed now and then, because of [bug 1642](../bugs/1642-a-slow-sender-is-no-slow-backup.md). Its set-up is kept unchanged, as the case `loss_beside_slow_senders`.
`loss` now shows bug 1562 alone: every host's way to the owner is capped alike, and only full packets queue. The limit, load, rate, loss and demands are the same. A tester wrote it, and saw it fail in three runs of three on programs without the fix of 1562. A second reader has compared the two.

## A death just before a drop

Statement 4 of `oracle/damage.rs` blamed the dropping of a third keeper for the copy of another, which had crashed 49 ms before the request left. It now counts a keeper that died with a good copy before its owner could have had any sign of that. [Bug 6351](../bugs/6351-a-drop-is-blamed-for-a-death.md) has the exact conditions. No seed, limit or load has changed.

A second reader accepted it: the owner hears the same whether that keeper is dead or 49 ms slow, and the keeper counts on both sides of the comparison, so any other shortfall in the same step still shows. No flaw was planted to show that.
