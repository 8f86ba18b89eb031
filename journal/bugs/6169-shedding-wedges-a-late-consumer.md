# Bug 6169: a producer fills seven eighths of every store, and its consumer can never put a result

**Found by** a model that tried the admitted limits on real nodes. It is what [bug 5811](5811-shedding-fills-the-consumer.md) left.

**How it showed.** A consumer began 30 s late, and had to put 20 MiB in a store of 64 before it let go of anything. Its put raised `StoreFull` for good.

**Cause.** After one wait of 10 s, [shedding](../decisions/shedding.md) fills the other hosts to seven eighths, and only the consumer can free that room.

**Fix.** The view marks a group that its first owner gave away. A put or a backup that has waited 1 s may overdraw a store by as much as it keeps of such groups, as far as the job has memory free. A put may only while its host's own values have under half of the store, so the producer is held back as before.

| option | outcome |
| --- | --- |
| Stop shedding at a half. | Not built. Uneven producers would again get `StoreFull` in a cluster that is under 60% full. |
| Let any put overdraw while its host's workers hold under half. | Not built. By what it holds, the producer qualifies, and the consumer does not, since the messages to it hold everything. |
| The same, by what they have put. | Not built. Every full cluster would go beyond `--memory`, with no shedding to blame. |

**What is left.** A job that has no memory free beyond its stores can still be stuck in this way. That is [bug 6341](6341-shedding-with-no-memory-to-spare.md).

**Cost.** A store may go beyond `--memory` with no fault. Each such put waits 1 s for its own host, and perhaps 1 s for its backup. A group has one more field.

**Test.** `what_has_been_shed_keeps_no_consumer_from_putting_its_result`, in `testing/sim/tests/layouts/filling.rs`, which also demands that the producer overdraws nobody. It fails with the flaw `CountShed`.
