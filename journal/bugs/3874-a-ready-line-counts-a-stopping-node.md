# 3874: a ready line counts the copies of a stopping node

**Found by** a model that tested stops, as a lead.

**How it showed.** One of two nodes was stopping, and waited for a host to take its values. The other was restarted, and its ready line had no warning, though a moment later it had the only copies.

**Cause.** `Keeper::shortage` counted every keeper that answers.

**Fix.** A stopping node that keeps any value answers that a repair is still to come, and its renewals say so to a large cluster. So the line waits until it has gone, and then for the repairs, or warns. If it knows of a lack of room or of hosts, it still says that at once.

**Cost.** A ready line also waits for any stop that is under way. If that stands still for 45 s, the line has a warning.

**Test.** `test_a_ready_line_warns_if_the_only_other_node_is_stopping` in `tests/leaving/test_stops.py`, and `the_copies_of_a_stopping_host_are_no_backups` in `crates/protocol/tests/hosts`.
