# Bug 842: a repair threw away the last good bytes before the damage had been found

**How it showed.** Both keepers' spilled copies had gone bad unseen, and a third host's worker held the fetched array. A keeper was drained, and that host was recruited. Its `fetch` and `publish` then raised `ValueLost`.
It had either spilled its copy once, or had no room to keep it.

**Found by.** A tester of the fix for [bug 543](543-a-repair-throws-away-the-last-bytes.md).

**Cause.** A repair counts neither such copy, and discarded it in order to pull another.

**Fix.** A repair no longer begins by discarding a whole copy (`protocol/copies.rs`), though one that no worker uses may still be evicted for its room. One that it may not count is withheld, as in bug 543, and is replaced when the pull has ended. Peers find that the host lacks the value, exactly as they did after the discard.
The host's own workers can fetch and publish it. That holds too for a copy that is only on the disk, and for the spare of a backup that has given up pulling the value.

**Cost.** The old copy keeps its room until the new one has come. It is still a spare: if no worker is using it, it is evicted when memory is short, though since [bug 1090](1090-a-repair-evicts-the-last-bytes.md) not for its own repair. One that is only on the disk stays ([bug 940](940-withheld-files-keep-out-their-replacements.md)). It does not mend the keepers. No format changed.

**Test.** `test_a_newcomer_keeps_its_once_spilled_copy_until_another_has_come` and `test_a_drain_waits_until_the_reader_of_the_last_good_copy_has_room`, in `tests/keeping/test_spilling.py`, fail without the fix.

**Attacked.** A tester reran both cases, which pass, and saw all three new test cases fail on the code just before the fix. In 21 runs in which a former keeper's copies awaited their replacements, with that host paused, expelled or restarted, a keeper paused or killed, or its own or the keepers' files damaged, every drain ended and every final fetch was right.
The fix brought a hang (bug 940): a withheld copy that is only on a full disk is never evicted, so its replacement gets no room.
As the cost says, a worker that holds only the handle, and no array, still loses the last good bytes to their own repair on a full host (2 runs of 2; with no drain they are saved).
