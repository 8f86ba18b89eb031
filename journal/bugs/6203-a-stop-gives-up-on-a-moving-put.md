# Bug 6203: a stop gives up on a sent put whose bytes are moving

**Found by** a model that checked a record of clients' calls.

**How it showed.** A worker sent the future of a put of 100 MB over a link of 10 Mbit/s, and its node got SIGTERM. It exited after 60 s, and the receiver's handle raised `NotSaved`.

**Cause.** All sent puts counted as one message, and only a falling count was progress.

**Fix.** While a message waits for a put, a backup's word that it is pulling is progress too. The value now arrives after 88 s.

**Test.** `test_a_stop_waits_while_the_bytes_of_a_sent_put_are_moving`, in `tests/leaving/test_stops.py`.
