# Bug 28: past 16 MiB of names, the sweep and restore stopped

**How it showed.** Publishes went on succeeding, but `published` and `moorings restore` failed, and what failed publishes left was never freed.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The names were read from etcd in one answer, which is bounded so that rubbish can't use up a node's memory.

**Fix.** They are read in pages, and the seals of each are checked before the next is asked for. Leases and workers' names are still read whole.

**Cost.** One read for every 4,096 names.

**Test.** `test_more_names_than_one_answer_of_etcd_holds_are_listed_and_restored` in `tests/test_old_registry.py`.

**Attacked.** A second reader read the fix and ran its test under load, and tried nothing new.
