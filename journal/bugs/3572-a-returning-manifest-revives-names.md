# 3572: a returning manifest revives names

**Found by** a model that tested the operator's tools.

**How it showed.** The loaded save's manifest can't be read during the next save, and later can. If the two have no name in common, loads bring the removed names back. cf8c3f30 loads only the newest.

**Cause.** `succession` supersedes an unreadable save by its number, with no id, and begins a new `run`. `verdicts` goes only by ids, so once that save is readable it passes for another run's.

**Fix.** It was found before version 3, which ended it: a save takes its ancestors from its cluster's log, and not from the directory. See [A save carries its history](../decisions/histories-of-saves.md).

**Test.** `test_a_manifest_that_comes_back_revives_no_removed_name` in `tests/saves/test_disks.py`.
