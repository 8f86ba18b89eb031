# 3601: a hang-up ends a node with no handover

**Found by** a model that tested stops, as a lead.

**How it showed.** A node that had the only copy of a value got SIGHUP, as when its terminal closes. It ended at once, and the value was lost.

**Cause.** The node had no handler for that signal.

**Fix.** It stops as on SIGTERM. A node that was started with the signal ignored, as by `nohup`, still ignores it.

**Test.** `tests/launching/test_surroundings.py`.
