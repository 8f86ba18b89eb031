# 3861: a load by path blinds a stale job, if either save has no prefix

**Found by** a model that fixed saves and the launchers, as the rest of [bug 3686](3686-a-load-by-path-blinds-a-stale-job.md).

**How it showed.** A stale job loaded the mesh's save by its path, and then took the ocean from day 40 back to 20, with no error. It could if either save had no prefix, or if the job had started from a copy of the directory.

**Cause.** A load by path noted as seen every save whose prefix overlapped, under all prefixes. On a first visit it noted them all.

**Fix.** A first load by path sees what a first save would. Beyond that it sees only other states of the names that it picks, only for saves of its prefix, and none that has a name which the cluster has from elsewhere. A save that was set aside sees every rival under its prefix, since that is how to go on from it.

The cost is that an overtaken job which goes back by path is set aside more often. It can load that save and save again.

**Test.** `test_a_load_by_path_does_not_see_the_rival_of_other_names` and `test_going_on_from_one_prefix_that_was_set_aside_takes_no_other_back`, in `tests/saves/test_lineage.py`.
