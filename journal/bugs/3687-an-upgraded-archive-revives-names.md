# 3687: an upgraded archive revives names

**Found by** a model that tested version 3 of the saves.

**How it showed.** An upgraded run saved to its archive. Loads then gave the removed names of the archive's save of version 1 too. cf8c3f30 gave the newest alone.

**Cause.** Version 1 has no ancestors, so that save passed for another run's.

**Fix.** A new save passes over one of version 1 under its prefix, unless it descends from it. That one stays.

**Test.** `test_an_archive_of_version_1_is_not_mixed_into_a_later_save` in `tests/saves/test_saves.py`.
