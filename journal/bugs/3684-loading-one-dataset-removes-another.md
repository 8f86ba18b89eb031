# 3684: loading one dataset removes another

**Found by** a model that tested version 3 of the saves.

**How it showed.** One cluster saved a dataset, removed its names, and saved another elsewhere. A job loaded the second, and saved to the first one's directory. That removed the first. Version 3 caused it.

**Cause.** A save descends from all that its cluster saved before, in any directory.

**Fix.** Such a save is no longer removed if it has names that the new one lacks, and each save says that it stays. The cost is that an archive can keep saves that are really outdated.

**Given up** for the rest: a load of the directory still leaves the dataset out, and only its path gives it. The same calls with other names are a run that archives day 10, saves day 20 to scratch, and whose successor archives day 30. There the first must be left out (bug 3401). Give each dataset a prefix or a directory.

Two fixes were then built, and run on that second history, which is now `test_an_archive_that_missed_a_save_does_not_bring_back_a_removed_name`.

| attempt | the datasets | the archive |
| --- | --- | --- |
| A save does not descend from one that it has only heard of | both load | the removed day 10 comes back |
| A save that would hide such a one is set aside | refused | refused too, though the guide lets a job also save to an archive |

The histories differ only in their names, so no rule is right for both.

**Test.** `test_loading_one_dataset_gives_no_right_to_remove_its_makers_other` in `tests/saves/test_lineage.py`.

**How it ended.** Both histories are now [refused at the load](../decisions/saves-in-doubt.md), which lists the paths. `test_loading_one_dataset_does_not_hide_its_makers_other` expects that, also for a manifest as the last release wrote it.
