# Bug 24: a restore never succeeded with many published handles

**How it showed.** With 320 names of 2,000 handles, every restore said that a host had stopped answering.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A node answered with one entry for each value of each name, in one message of at most 64 MiB.

**Fix.** It gives one entry for each ticket, in pages of 256 KiB.

**Cost.** The question and its answer have a new format. A node goes through its tickets once for each page.

**Test.** `test_a_restore_copes_with_many_published_handles` in `tests/test_old_registry.py`. The test after it needs several pages.

**Attacked.** A second reader read the fix and ran its test under load, and tried nothing new.
