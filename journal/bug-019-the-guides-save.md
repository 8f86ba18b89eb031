# Bug 19: the guide's `save` let a paused process spoil its successor's file

**How it showed.** A member was paused while it saved day 3. Its replacement saved day 10. The first woke, and wrote the rest of day 3 into that file.

**Cause.** Both opened `PATH.new`, which the second then renamed.

**Fix.** Each save makes a draft with a name of its own, removes all other drafts, and only then looks the checkpoint up. Of two saves that overlap, the one with the older lookup has either renamed first or lost its draft, so no late rename brings back an older day. The folder is synced too, since the rename was not durable.

**Cost.** A save that is overtaken raises `FileNotFoundError`. Two that begin in the same instant may both do so.

**Test.** `test_the_guides_save_that_was_overtaken_changes_nothing` in `tests/test_docs.py` runs the function as the page has it.

**Attacked.** A second reader went through the orders of two saves on paper, and found none in which the older lookup renames last. Only the test and the first script were run.
