# Bug 21: a view of another history was obeyed, and saved values were wiped

**How it showed.** Two hosts restarted on a backup of etcd. The others took their view for a later one of their own, found that it did not name their newest group, and wiped it.

**Cause.** A view was taken to follow another if its number was higher and no id had plainly been given out twice.

**Fix.** Each view has the 64-bit digests of the 256 before it (`lineage.rs`). Nodes, and `moorings restore`, accept a later view only if their own is among them. A restore
replaces another history, with its leases and names, if `--without` names every host that started a node in it.

**What remains.** A view that is more than 256 ahead can't be checked. A stalled node refuses it. One that was paused throughout falls back on the ids, since otherwise every long pause would
need an operator. So a fork can still be obeyed by a node that sleeps from before the rollback until that far into it.

**Cost.** The view has a new format, and is up to 2 KB longer.

**Test.** `test_nodes_that_went_on_from_an_old_view_wipe_nothing_and_can_be_left_out` in `tests/test_old_registry.py`, and `a_later_view_of_another_history_is_not_obeyed_though_no_id_gives_it_away`.
