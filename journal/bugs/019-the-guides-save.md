# Bug 19: the guide's `save` let a paused process spoil its successor's file

**How it showed.** A member was paused while it saved day 3. Its replacement saved day 10. The first woke, and wrote the rest of day 3 into that file.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Both opened `PATH.new`, which the second then renamed.

**Fix.** Each save makes a draft with a name of its own and a number above those that it sees. It removes all drafts but the highest, and only then looks the checkpoint up. Of two saves that overlap, the one with the older lookup has either renamed first or lost its draft, so no late rename brings back an older day. The folder is synced too, since the rename was not durable.

**Cost.** A save that is overtaken raises `FileNotFoundError`.

**Test.** `test_the_guides_save_that_was_overtaken_changes_nothing` in `tests/project/test_docs.py` runs the function as the page has it. So does `test_of_two_of_the_guides_saves_that_begin_together_one_is_made`.

**Attacked.** A second reader went through the orders of two saves on paper, and found none in which the older lookup renames last. Only the test and the first script were run.
A tester showed that two saves that began together removed each other's drafts, so that neither was made, and added the numbers.
Another ran the function in four processes beside a publisher. 3,911 saves were made and 2,586 overtaken. The day on disk never fell, none saved less than it had seen before, and no draft was left.
