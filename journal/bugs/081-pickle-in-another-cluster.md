# Bug 81: `Pool.map` hangs if `MOORINGS_NODE` names another cluster

**How it showed.** With `MOORINGS_NODE` exported and a `LocalCluster` in use, a pool's child died of `BadHandle` while it read its task.

**Found by.** One of the reviews of f7ed91f.

**Cause.** `pickle.loads` used the newest worker, or connected to `MOORINGS_NODE`, whatever cluster the handle was from.

**Fix.** It uses the newest live worker of the handle's cluster. If there is none, it tries the usual addresses and then the maker's, and keeps the first that is in that cluster. A live worker of the program's own stays the current one.

**Cost.** It may join the wrong cluster for a moment, to find that out.

**Test.** `test_a_pickle_is_loaded_in_its_own_cluster_whatever_the_environment_names` in `tests/tickets/test_tickets.py`.

**Attacked.** A second reader read the fix and reran its test, and found nothing.
