---
topic: Knowing that it works
summary: "Three rounds of testers on the fixes after ac44cf98, and what the first whole run of the tests found."
---

# Testing the fixes after ac44cf98

Three models looked for new bugs in ac44cf98 while others fixed the known ones. Four more then attacked the fixes, in two rounds. Each find has a page among [the bugs](../bugs/README.md).

| what was tried | finds | of those, caused by a fix |
| --- | --- | --- |
| The core, with a record of 826,331 calls under 328 faults | 6201 to 6205 | |
| The clients, with Dask and Fortran ranks under about 280 faults | 6221 to 6226 | |
| The operator's tools, and sick disks | 6241 to 6250 | |
| The fixes to mail, racks, room and stops | 6261 to 6268 | 5 |
| The fixes to jobs, salvage and streams | 6271 to 6279 | 8 |
| The fixes that had come later | 6281 to 6285 | 4 |
| The fixes of those finds | 6286 to 6288 | 3 |

No record showed a wrong byte or an early free. The finds came from reading.

**Most bugs that fixes caused came from three new waits:** a job's wait for what its script leaves behind, a long body's wait for room, and the wait of `publish` for a team's steps. Each rule was right for its bug, and wrong beside a program that waits for something else.
The repairs of the first two then caused finds of their own. No tester has yet seen the fixes of 6264, 6267, 6283 to 6286, 6288 and 6342.

## The first whole run

It was of 7dfe94c3, while four models worked on about half of the cores. The Python tests that are not heavy all passed, and so did the model checks.

Three of the simulator's tests failed, each in one seed. They draw more seeds on more cores, and had only been run on four. One was [a fault of the product](../bugs/6342-a-put-stays-in-one-rack-as-another-joins.md), and two were judges that asked for the impossible ([6351](../bugs/6351-a-drop-is-blamed-for-a-death.md), and [seed 1088](../decisions/puts-and-racks.md#a-changed-check)).
Set `RAYON_NUM_THREADS=32` to get the seeds of a large machine on a small one.

Two runs of `test_every_promise_holds` objected, both about the same six seconds. In those, the nodes of both clusters called their first host slow, and other tests and builds were running on the machine. Neither test nor judge was changed, and neither cause is proved.

| run | objection | what the record shows |
| --- | --- | --- |
| `leaders-paused` | A `publish` took 5.1 s with no fault, where 5 are allowed. | It began as the first host, which led the log, was called slow. |
| `two-at-once` | A value was still listed 27 s after its last holder let go. | A message with its handle took 1.5 s to reach the slow host, which is long enough for a deputy to be given it. Two other hosts were killed in that time, and expelled 31 s later. |

Our guess at the second is that one of the dead hosts was the deputy. A deputy holds a message's values, so they would stay until it is expelled, and the judge knows nothing of deputies. If so, ac44cf98 does the same. It has no test yet.

## The second whole run

It was of 5a008021, on a quiet machine. The expected failure of [bug 6374](../bugs/6374-a-rank-on-a-silent-host-looks-late.md) showed its bug, and then failed on a `NotSaved` that its scene did not allow for. That is the right error for a put that has one second and first tries a paused backup. It had passed twenty runs with delayed threads.

A second reader compared the tests that the last fixes had changed, and accepted both changes to the simulator's judges. Three tests had become looser than they need be, and have their checks back. `test_ranks_may_send_over_half_a_store_before_they_receive` no longer shows that a waiting sender clears its own bodies, since the fix of 6264 would rescue it too.

Everything else in that run passed, the checker's runs included. On 5b1ad413, which changes only tests, the 256 new cases that are not heavy then passed seven to nine times each, 44 at a time.
Of the finders' own scenes of the 108 bugs that we had called fixed, 106 passed. Those of [6046](../bugs/6046-a-large-host-never-finds-the-other.md) and [6163](../bugs/6163-calls-fail-behind-short-messages.md) failed, so those are open.

## Left without a test

These are known, and have no expected failure.

- What is left of [6003](../bugs/6003-mail-goes-to-a-slow-deputy.md), [6026](../bugs/6026-removing-a-long-stream-stops-its-host.md), [6163](../bugs/6163-calls-fail-behind-short-messages.md) and [6244](../bugs/6244-a-hung-sync-keeps-other-hosts-from-saving.md), and [bug 6177](../bugs/6177-a-loaded-ticket-is-open-again.md).
- `test_with_no_locks_a_job_does_not_start_from_before_a_stalled_save[kill-1]` failed once on overloaded cores, since the second job did not notice the suspended save. It then passed 24 runs with delayed threads, and we found no cause.
- The `connect` fixture ignores `Timeout` and `Expelled` from `close` at a test's end, since many tests leave a fault in place. `close` raised neither before, so no old check is lost. But three readers asked for it to be narrowed, as a needless error of `close` would go unseen there.
