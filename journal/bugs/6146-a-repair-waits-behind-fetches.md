# Bug 6146: a repair waits behind ordinary fetches, and a later death loses the value

**Found by.** A model that tested stress and scale.

**How it shows.** Three hosts are fetching 240 values of 1 MB from a producer, on links of 30 Mbit/s. A host dies that kept one value of 100 KB, whose other copy is the producer's.
The repair had not begun 20 s later, when the producer's host died, and the value raised `ValueLost`. Plain TCP copied as much in a second meanwhile.

**Cause.** All of a host's pulls from one source waited for the same 8 turns, or 16 for long values, first come first served.

**Fix.** [Each errand has turns of its own](../decisions/turns-for-each-errand.md): fetches, backups, repairs and long bodies.

**Test.** `a_backlog_of_one_errand_holds_up_no_other` and `a_fetch_that_becomes_a_repair_leaves_the_fetches_backlog`, in `crates/transport/tests/sockets/pulls.rs`. The finder's scene on five real nodes passes too.
