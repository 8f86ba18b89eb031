---
topic: The exchange, and scale
summary: "A late expulsion, and two weak tests."
---

# A reading of the changes for bursts and for overload

These changes were read after they had landed, for lost data, wrong answers, leaks and hangs, and for tests that could fail now and then. The trials ran on loopback, on a busy machine. No seeds and no large cluster were run.

## Found

**Two hosts that are cut off at once can put off each other's expulsion, beyond a mesh.** This is from reading alone. Say that each reaches the arbiters and no member. One is stranded only when every witness doubts it,
and the other is a witness until it doubts half of the members. That other doubts most of its neighbours, so it is *misled*, and once more than eight members are doubted it tries no stranger.
Its doubts then grow only along the ring, by one in a second or two, which takes minutes among 256 hosts. Before [the rules for overload](../decisions/overload.md) it tried any host that most members doubted. An exception for such a host, in `Choice::make`, would bring that back.
Repairs are not put off, since they need only most members to doubt it.

**A trial did not bear that out.** In the harness of `crates/protocol/tests/hosts`, idle hosts that were spread round the ring were cut from every member at one instant, and kept the log. The settings were the defaults.

| hosts | stranded | seconds until each was expelled | with the exception |
| --- | --- | --- | --- |
| 100 | 2 | 34, 36 | 34, 36 |
| 100 | 4 | 36, 37, 38, 38 | 34, 36, 36, 37 |
| 256 | 2 | 34, 35 | not run |

No other host was expelled. Among 100, nor was one of the four if a single member still reached it. The exception gained at most 2 s, and no test failed without it, so it was left out.
Where the reading goes wrong was not traced. Cuts that begin at different times, a whole rack, and hosts under load were not tried, and four among 256 did not finish in the time that it was given.

**The test that questions share one look could not fail for that reason.** `stats` no longer makes a pass over the values, but `ls` does. With 100,000 values, in passes, where the test's bound is 30:

| 100 questions | together | one by one |
| --- | --- | --- |
| `stats` | 0.5 to 1.0 (5 runs) | 1.0 to 2.3 (5 runs) |
| `ls --limit=1` | 1.5 to 7.0 (15 runs) | 103 (1 run) |

So it should ask `ls`. The test of workers that leave together is as strict as it was, and measured 1.3 to 3.6 against its 15.

**The test that a value takes the last one's pages assumes that no put hedges.** It had failed once under load. With the backup paused for 0.6 s, a third host gained the value's pages, which is what that failure showed. With 0.1 s and 0.3 s none did.
Its values are too long to have their pages promoted.

## Read, with no fault found

- **[Making reused pages huge](../decisions/room-ahead.md).** It runs on the thread that punches, one page at a time, and only when no punch is due. It changes no byte, and a draft that is freed meanwhile counts as warm.
  Three nodes took 7,600 values of 4 KB to 3.2 MB, puts and drafts mixed, while one paused for 0.3 s in every 2. Each value was right, each node had 88 to 150 MiB in huge pages, and the memory was back 9.2 s after the end.
  A host whose memory is fragmented was not tried. There the kernel may compact for a page, and a punch would wait for that one page.
- **Short fetches on the link.** A copy that is withheld, unfinished, spilled or freed is refused. A refusal or a late answer turns into an ordinary pull, and an answer whose token is no longer awaited is dropped.
- **Puts that stand aside.** Every put's end resumes more, so none is left behind. A short put's second try takes its bytes from the store, and never from the emptied call.
- **Wake-ups left to other threads, and 32 calls in a turn.**
- **Futures that get their state at the first look.** Six threads looked at each of 21,381, and always got one handle.
- **Slack.** A host whose renewals have lapsed gets at most two more patiences, and its fellow keepers always try it. So a dead host is noticed, and its repair begins. Rationed redials go to the link that has waited longest.
- **Direct delivery.** A datagram and its copy hold their handles once, in either order, and if the sender is expelled between them. A node that carries messages itself only stops its workers from sending datagrams.
- **The simulator's judges.** The excuses for stranded time, a forgone spare, a forgotten group and a dead joiner's lease each apply only to the case that they name. A second recovery may differ only where no live process has applied the first.

## A further reading of the judges

| change | verdict |
| --- | --- |
| The check [sets each clock by all the others](hundreds-of-machines.md) | As strict. The old alignment gives 28 violations again, and raw clocks give none. Those that were traced came from the alignment. |
| The run `detours` has `--no-direct` | As strict. But datagrams can also mask a missing detour in `partial` and `partial-long`, and `suspend` with `stranded` no longer runs on the defaults. |
| The simulator excuses `Down` for a group that a node has not heard of | **Too wide.** It covers fetches and the making of tickets, where the daemon tries only loads again. It has yet to be narrowed. |
| It skips unrecorded groups with no owner, in asking who waits while a group is down | Acceptable. Only a wait for several groups escapes. |
