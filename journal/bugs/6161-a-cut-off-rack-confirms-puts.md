# Bug 6161: a rack that is cut off confirms puts, which die with it

**Found by** [the audit](../runs/the-last-audit.md), after which the promise was narrowed. A model that tried the admitted limits on real nodes then showed the loss.

**How it showed.** One of three racks lost its switch 4 s before its hosts. The 15 values that were put and given open tickets there meanwhile were all gone.

**Cause.** A put went round a backup that did not answer to one in its own rack, although its host heard neither the log nor most hosts.

**Fix.** [Only a committed beat can say that the other racks are away](../decisions/puts-and-racks.md), and a rack that is cut off gets none. The limit is out of promise 1.

**Cost.** Such a rack takes no put until it is back. The loss of one of two racks holds puts up for about 2 s, where they went on after 0.1 s if their host had a group in its own rack.

**Test.** `a_rack_that_is_cut_off_confirms_no_put` and its neighbours, in `crates/protocol/tests/hosts/racks.rs`. The simulator's judge now objects to such a put (`oracle/racks.rs`), and `stay_in_rack` in `flaws.rs` shows that it does to the old rule.
