# 3645: fetches prolong a stuck stop

**Found by** a model that tested the fixes of the log, recovery and stops.

**How it showed.** A stopping node has mail for a full host that takes none, and a third host fetches one of its values every 3 s. In 4 of 5 tries the stop still waited after 90 s, and by the code it can take 11 minutes. With no fetches it gives up after 60 s. The fix of bug 3383 caused it.

**Cause.** `Handover::may_wait` takes `Transport::sent_bytes`, which counts every pull, for the bytes of a message.

**Fix.** Only the bytes of the node's own long messages count. So they now count while copies are left too.

**Test.** `test_fetches_are_no_progress_for_mail_that_is_stuck` in `tests/leaving/test_stops.py`.
