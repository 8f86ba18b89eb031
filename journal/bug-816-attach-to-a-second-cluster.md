# Bug 816: `attach` took a Dask cluster that was attached to another Moorings cluster

**How it showed.** A program connected to a new Moorings cluster, and called `attach` again for the same Dask cluster. That returned, though the plugins stayed with the first cluster.

**Found by.** A developer, following a lead.

**Cause.** Dask ignores a plugin that it already has. Its workers could load none of the new cluster's handles.

**Fix.** `attach` raises `Refused`, and says to start a new Dask cluster. To replace the plugins would let go of what they hold for the first cluster's clients. A new cluster at the same address is accepted as before.

**Cost.** One more request in `attach`.

**Test.** `test_a_dask_cluster_is_not_attached_to_a_second_cluster` in `tests/test_dask.py`.
