# Bug 800: a worker survives a pause of over 30 s if its node is stopped for part of it

**How it showed.** With `--expel-after 6`, a worker was paused for 7 s, and its node for 3 s of those. Its handle still worked, and gave the right bytes. It breaks promise P59.
As bug 700, a worker survived 40 s with the default settings, its node being stopped for 15 s, and its watcher was never told.

**Found by.** A developer who tried one of [the suspicions](../runs/suspicions.md). A tester of the core found it too, as bug 700.

**Cause.** A node did not count the time for which it was stopped itself, so that a job which is suspended with its nodes loses nothing. The worker was expelled once its node had run for 30 s of its silence.

**Fix,** where other hosts run on. A node notes its own stops. If a worker has been silent since one, and still is a second after it, the node asks its peers in turn when they have run without a stop.
The part of its stop that a peer ran through, and that came after the worker's last heartbeat, is added to the worker's silence. Their leases would not say, since claims and publishes hurry a renewal.

So a worker is never blamed for more than its true silence, nor for a time in which no host ran. A suspended job is blamed at most for the 26 s by which its hosts may differ.

**Second fix.** That left a worker that goes on before its node has the answer, and a peer that had been stopped since it ran. A peer now tells of its last 64 runs, and not only of the present one.
A worker whose heartbeats are 30 s apart notes that pause in its session, and has no lease until its node has judged it (`shm/session.rs`). The node takes off those of its own stops in which no peer is known to have run (`daemon/stops.rs`).
If 29.75 s are left, it expels the worker. Otherwise it asks all its peers once, and excuses the pause when they have answered, or after a second. If it was itself stopped for 30 s it excuses the pause at once, since [its own lease](109-pause-of-over-30-seconds.md) then decides.

**Cost.** A heartbeat is now a time, in version 19 of what a worker and its node say. There is one more question in wire version 32. A node asks it only after a stop, while a worker stays silent, and of at most 16 peers a second.
The second fix makes that version 20, and the answer a list in wire version 33. After a pause of 30 s a worker's calls wait until its node runs, even if that still has its lease.
If the node was stopped for under 30 s of it, they also wait for every peer's answer, or a second. A call with a shorter `timeout` raises `Unavailable`, or a fetch `Timeout`, even in a job that was suspended ([bug 1572](1572-a-short-fetch-after-a-suspension.md)).

**Given up** where no other host runs on. Say that a worker stops at 0 s, all the nodes at 12 s, and that these go on at 22 s and the worker at 35 s. That is a pause of 35 s, which must not be survived.
It is also a job that is suspended, and whose processes [stop and go on within 26 s of each other](../../docs/operations/failures.md#when-a-job-is-suspended), which must lose nothing. The error stays on the side of the living worker.

So it does if no host that ran on can answer, as when it has died or is cut off. To the node that is the same as a host that is still suspended.

**Test.** In `tests/membership/test_suspension.py`, `test_a_worker_is_expelled_though_its_node_was_stopped_for_part_of_its_pause` fails without the fix. The two tests after it show that no worker is expelled too soon.
`test_a_worker_is_expelled_though_it_goes_on_before_its_node` and the two after it fail without the second fix. `test_a_worker_that_is_suspended_first_may_go_on_before_its_node` shows that it expels no suspended worker.
`test_a_worker_is_expelled_though_its_lone_node_was_stopped_for_part_of_its_pause` is expected to fail.

**Attacked,** before the second fix. A tester reran the case of bug 700, and it held; the test fails with the fix taken out. While their node was stopped again and again, 136 workers of 136 survived a pause of 95% of the limit, some of them in time namespaces, and 35 of 35 were expelled for 135% of it. Five suspensions whose processes stopped and went on up to 28 s apart expelled nobody. But a worker that is paused before its first heartbeat was still spared, which also made the new test fail 2 times of 18 on busy cores (bug 922).

**Attacked again.** A tester ran the new tests three times beside load, and they passed; the three that expect an expulsion fail on the code from before the fix. In 71 suspensions with the default times, whose processes stopped and went on up to 25.5 s apart in all, nobody was expelled and no fetch failed. But while one host is late to go on, a worker waits a second for its verdict, and a fetch with a `timeout` of 0.5 s then raises `Timeout`, which it did not before (bug 1572). Jumps of the clock and time namespaces were not tried.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. The brief expels a worker that is silent for 30 s. With every node stopped for part of the pause, it is taken for a suspension and spared. `test_a_workers_silence_does_not_count_while_no_host_runs` demands that, so both can't pass.

`test_a_worker_is_expelled_though_its_lone_node_was_stopped_for_part_of_its_pause`, in `tests/membership/test_silent_hosts.py`, is expected to fail.
