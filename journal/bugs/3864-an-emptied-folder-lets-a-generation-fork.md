# 3864: a returning host makes a second cluster with a node that has lost its files

**Found by** a model that fixed saves and the launchers, as the rest of [bug 3283](3283-an-unheard-generation-is-forked.md).

**How it showed.** One of two voters is cut off, and wrongly declared dead. It returns while the other is restarted with its socket's folder emptied, and every later node is silent. A `lookup` on the returning host gives an older edition.

**Cause.** Only the `.recovered` file, or a later node, could tell either of the later generation.

**Given up,** since no fix is possible. Take a second history with the same cut and restart, but no `expel --dead`. There the host must recover, since two hosts are promised to survive the restart of either, with an empty disk too. Both processes get exactly the same inputs in either history. Another place for the file could be emptied as well.

**Test.** `test_nor_does_it_if_the_restarted_node_has_lost_its_files`, in `tests/membership/test_recovering_the_log.py`, is expected to fail.

**Narrowed.** Another place can be emptied too, but not by a reboot or a cleaner of `/tmp`. The note is now [kept in the home directory too](../decisions/notes-for-a-successor.md), and that test passes. `test_nor_does_it_if_the_restarted_node_has_a_wiped_disk` is what is left, and is expected to fail.
