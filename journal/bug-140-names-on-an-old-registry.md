# Bug 140: on an emptied registry a live worker's name was "gone", and was given to another

**How it showed.** A second reader's audit emptied the registry. While the nodes were stalled, `send` and `watch` raised `PeerGone` for the
name of a live worker, and `connect` gave that name to a second one. Both kept it after the restore.

**Cause.** Workers' names were read and claimed without asking whether the registry had gone back.

**Fix.** As for published names, a read counts only if the node is not stalled, and its lease, read afterwards, is as high as it has seen.
A claim checks that between its read and its swap.

**Still open.** A claim renews no lease, so a rollback that loses the claim and no lease goes unnoticed, and a second worker can then take the name.
`test_losing_only_the_moment_of_a_claim_frees_no_name` shows it. Renewing before a claim is answered, as a publish does, should narrow that, and has not been tried.

**Cost.** One more read of the registry for each claim, and for each lookup of a name that the node does not remember. During a stall they wait or raise `Unavailable`.

**Test.** `test_a_workers_name_is_neither_unknown_nor_free_until_the_restore` in `tests/test_old_registry.py`.

**Attacked.** A second reader read the fix, ran its tests under load, and added the test of what is still open.
