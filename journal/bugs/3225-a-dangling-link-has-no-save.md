# 3225: a dangling link passes for having no save

**Found by** a model that tested the operator's tools.

**How it showed.** The saves' path was a link to a disk that was away. `load` raised `NotFound`, so the program started afresh. Once the disk was back, its save of day 1 removed that of day 400.

**Cause.** `Listing::of` takes any ENOENT for an empty directory, even if the path leads through a dangling link.

**Fix.** A link that leads nowhere, at the path or above it, is `Refused`.

**Test.** `test_a_link_that_leads_nowhere_does_not_pass_for_having_no_save` in `tests/saves/test_disks.py`.
