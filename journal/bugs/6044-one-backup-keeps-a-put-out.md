# Bug 6044: one backup keeps a put out of a cluster that is all but empty

**Found by** a model that tested stores at their limits.

**How it showed.** One of eight hosts of 256 MiB had a backup of 110 MiB. A put of 160 MiB there raised `StoreFull`, beside six empty hosts.

**Cause.** A move must leave its taker less full than its giver was. With one group, an empty taker would end exactly as full.

**Fix.** The put that has waited longest counts in its host's fullness, both as a giver and as a taker. The put now takes 2 s.

**Not built.** Counting it in the room that a host reports. Shuffles go by that too, and a repair should not give way to a put.

**Cost.** A put that can never fit may move a few more backups away before it fails.

**Test.** `one_backup_makes_way_for_a_put_that_is_larger`, in `testing/sim/tests/layouts/filling.rs`.
