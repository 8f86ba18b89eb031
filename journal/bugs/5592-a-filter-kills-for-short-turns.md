# Bug 5592: a filter of system calls killed nodes and workers that asked for short turns

**How it showed.** Under a filter that kills for `sched_setattr`, a cluster did not start. A worker makes the same call in each put. systemd's `SystemCallFilter=~@resources` is such a filter, and workers used to make no call of that group.

**Found by.** [A tester of pushes and short turns](../runs/checking-pushes-and-learned-backups.md), who read that [protection keys](../runs/reading-groups-and-sums.md) had met the same.

**Cause.** Asking was thought to be harmless, since a refusal is ignored. A filter need not refuse.

**Fix.** Keys and turns now share one rule: neither is asked for under any filter.

**Cost.** One more system call in a put. Most containers have a filter, and so lose what [short turns](../decisions/fewer-hops.md) gain, which is about a tenth of the p99 on a crowded host.

**Test.** `test_a_worker_and_its_node_run_under_a_filter_that_kills_for_sched_setattr` in `tests/launching/test_settings.py`. It fails on the old code.
