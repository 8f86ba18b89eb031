# 3224: one hung block stops all reads of a spill disk

**Found by** a model that tested the operator's tools.

**How it showed.** The other keeper was dead, and reads of one block hung. After a worker had retried that value, none of nine on sound blocks could be fetched. After a single try, all could.

**Cause.** A fetch that times out leaves its thread in the read, and the next try takes another of the four `READERS` for the same chunk. `DISK_TURNS` seems to have the same flaw for other hosts.

**Fix.** A chunk has at most two reads under way, whoever asks (`crates/spill/src/reads.rs`). Once those have hung, others fail and are tried again. Each read that hangs gets another reader, up to 64.
`DISK_TURNS` does not grow, so eight or more hung blocks can still stop a disk from serving other hosts.

**Test.** `test_a_hung_block_holds_up_only_its_own_value` in `tests/keeping/test_spill_disks.py`.
