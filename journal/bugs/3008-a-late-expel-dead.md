# Bug 3008: an `expel --dead` that failed destroys a host that is back

**Found by.** A model that tested the log.

**How it shows.** A host is paused with the last copy of a checkpoint. Two of three arbiters are paused just before the leader appends its death, and the command fails. The host wakes and answers. Then the arbiters wake, and the checkpoint is lost: in about one cluster of six. It is what is left of bug 6.

**Cause.** The evidence is weighed only before the entry is appended (`crates/protocol/src/table/sequencer/orders.rs`). Once that is committed the group is lost, and the host wipes its copies.

**Still open.** No fix has been tried. The suggested rule: no verdict makes a live node destroy or withhold a last copy. A death takes effect only if the host is still silent after it is committed.

**Test.** `test_an_expel_dead_that_failed_spares_a_host_that_is_back`, in `tests/faults/test_stranded_copies.py`, is expected to fail. It tries four moments for the pause, and all may miss, so it is not strict.
