# Bug 3504: a stop forgets that tickets were loaded

**Found by** a model that tested the core under faults.

**How it showed.** A backup's node was paused for half a second. Meanwhile a program loaded 50 open tickets, dropped the handles and exited, and its node, the owner, got SIGTERM. In about half of the tries all 50 values stayed for good. cf8c3f30 does the same. Unlike the death in bug 96, a stop could wait.

**Cause.** The owner has freed the values, so it needs no heir. `hand_over` waits for parcels, but not for the unanswered `End`s of `TicketCalls`. The backup wakes, installs the goodbye, and drops the `Mirror`s unread.

**Fix.** A stop waits for the ends of tickets as it does for mail, until each owner has confirmed them. It does not wait for a group whose keepers are all absent.

**Test.** `test_a_stop_ends_the_tickets_that_its_workers_have_loaded` in `tests/leaving/test_stops.py`.
