# Bug 6082: going on from a salvage brings back unpublished names

**Found by.** A model that tested saves and the operator's tools.

**How it showed.** A job loaded `day-10`, published `day-20`, unpublished `day-10`, and was salvaged. The next job began with both, and a later one removed the earlier save, which was to stay.

**Cause.** A salvage had the lineage of a first save. With no name in common, a load took it and its run's previous save for two datasets.

**Fix.** The salvage reads the table's marks too, and passes over all that its cluster had loaded, saved or passed over. It still descends from nothing, so it gives no right to remove a save. See [what a salvage takes](../decisions/what-a-salvage-takes.md).

**Test.** `test_beside_its_clusters_earlier_save_it_brings_back_no_removed_name` in `tests/saves/test_salvage.py` failed before. The test after it checks that another cluster's save is not hidden.

**Cost.** A name that the salvage lacks is no longer filled in from the earlier save. The load says so. The stored format is unchanged.
