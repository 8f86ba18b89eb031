# Bug 51: `recv(sender=name)` gave a replaced worker's late message

**How it showed.** A worker was replaced while its host was paused. Its successor sent a result and exited. The old worker's message then arrived, and `recv(sender=name)` gave that one.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The receiver took whoever it had last *heard* of for the name's last holder.

**Fix.** Claims are numbered, by the number of [bug 50](050-name-during-a-cut.md). A worker's first message to each receiver gives its number, and the node's answer about a name says as of which number it holds. Older news never replaces newer, even after `PeerGone`.

**Cost.** A few bytes in the first message to each receiver. The envelope, and what a node says to its workers, have changed.

**Test.** `test_a_late_message_gives_no_name_back_to_its_sender` in `tests/names/test_workers.py`.

**Attacked.** A second reader went through the orders in which swaps, numbers and lookups can come, and found no hole. That was by reading; the test and the script that first showed it were rerun under load.
Another took one name over 25 times between two hosts, with pauses, late messages from the replaced holders and a `recv` waiting on the name. Each message came from, and went to, the newest holder.
