# Bug 21: a view of another history was obeyed, and saved values were wiped

**How it showed.** Two hosts restarted on a backup of etcd. The others took their view for a later one of their own, found that it did not name their newest group, and wiped it.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A view was taken to follow another if its number was higher and no id had plainly been given out twice.

**Fix.** Each view has the 64-bit digests of the 256 before it (`lineage.rs`). Nodes, and `moorings restore`, accept a later view only if their own is among them. A restore
replaces another history, with its leases and names, if `--without` names every host that started a node in it.

A view that is further ahead is traced back through the annals: one entry in the registry for every 128 views, with that view's digests, filed under its own. A node that can't
trace it stalls, so no store is wiped on the strength of ids alone.

**Cost.** The view has a new format, and is up to 2 KB longer. The registry gains 2 KB for every 128 views, for good. A restore [brings lost annals back](247-annals-lost-with-the-registry.md).

**Test.** `test_nodes_that_went_on_from_an_old_view_wipe_nothing_and_can_be_left_out` in `tests/test_old_registry.py`, and `a_later_view_of_another_history_is_not_obeyed_though_no_id_gives_it_away`.
For the annals, `a_host_that_sleeps_far_into_another_history_wipes_nothing` and `test_a_node_that_sleeps_through_hundreds_of_views_follows_only_its_own_history`.

**Checks replaced.** The first of these tests now deletes the restarted hosts' `SOCKET.members`, since with it they make no fork. `a_host_that_has_slept_through_more_views_than_are_remembered_goes_on` now writes its views
through the registry, so that there are annals, tries seven distances, and allows no stall on the way.

**Attacked.** A second reader let a node sleep through 300 and 1,000 views of a fork. It obeyed them, and so the annals were added. The replacing of a fork by `restore --without` was read, and its test run: it loses what only the hosts that were left out had published.
