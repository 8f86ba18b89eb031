# Bug 816: `attach` took a Dask cluster that was attached to another Moorings cluster

**How it showed.** A program connected to a new Moorings cluster, and called `attach` again for the same Dask cluster. That returned, though the plugins stayed with the first cluster.

**Found by.** A developer, following a lead.

**Cause.** Dask ignores a plugin that it already has. Its workers could load none of the new cluster's handles.

**Fix.** `attach` raises `Refused`, and says to start a new Dask cluster. To replace the plugins would let go of what they hold for the first cluster's clients. A new cluster at the same address is accepted as before.

**Cost.** One more request in `attach`.

**Test.** `test_a_dask_cluster_is_not_attached_to_a_second_cluster` in `tests/with_dask/test_attaching.py`.

**Attacked.** A tester saw the new test fail on the code before the fix. A second `attach` succeeded while the scheduler's node was dead, and after its restart, and a task then read its argument. While that node was paused for 6 s, `attach` waited as long; by reading, the scheduler's loop waits with it.
