# Bug 1556: a `loads` raised `Expelled`, and had spent its ticket

**How it showed.** A worker woke from a long pause with a load under way, and made it final just as its node expelled it. The call raised, the ticket was spent, and the value was freed. A debugger's pauses showed it every time. With signals alone, one ticket was lost in 960 expulsions; that one was not traced.

**Found by.** A tester of the core suspected it, and another showed it. It is what was left of [bug 35](035-failed-load-spends-ticket.md).

**Cause.** The node marked how far it had read, and then read once more. The worker took a write beyond the mark for one that was ignored, though that last look could heed it. A `send` had the same check, and so could raise and yet arrive.

**Fix.** The node raises its flag as undecided. Whichever side then comes first sets the mark to all that has been written, by a compare-and-swap, and the last look reads exactly that far. Neither waits for the other.

**Cost.** The flag has one more state, in version 20 of what a worker and its node share.

**Test.** `the_nodes_last_look_gets_what_the_worker_takes_to_have_counted` and `both_sides_agree_on_writes_that_race_the_expulsion`, in `crates/shm/tests/session.rs`.

**Attacked.** A tester reran the first case with the node held before it raises its flag, and at two points after that; the call and the ticket agreed each time. With signals alone no ticket was lost in 285 expulsions, and in 49 expulsions amid sends exactly the sends that had returned arrived. A loader that is expelled while its request finds no room in the ring can still return from a load that its node has taken back, so that the ticket loads twice (bug 1640, which is older than this fix). The new tests were not run with the fix taken out.
