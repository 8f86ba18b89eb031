# Bug 3006: a returning host makes a second cluster

**Found by** a model that tested the log.

**How it showed.** One of two hosts was cut off and declared dead, and a third was added. The cut healed while the first was being restarted. The returning host began a generation of its own,
in which lookups were stale and an expelled worker went on.

**Cause.** The new process proved the old one dead, so one voter of two found its recovery whole. Nobody told it of the later generation, and it ignored a report that came from one.

**Fix.** [It is told, waits to be told, and remembers](../decisions/later-generations.md).

**Test.** The two named `a_host_that_was_left_out_…`, in `crates/control/tests/log/recovery.rs`.
