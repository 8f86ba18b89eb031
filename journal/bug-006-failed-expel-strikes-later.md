# Bug 6: an `expel --dead` that had failed was carried out later, on hosts that were back

**How it showed.** Two hosts and the registry fell silent together. `moorings expel --dead` failed for each. The hosts came back, and when the
registry did too, the node declared both dead. Saved values raised `ValueLost`.

**Cause.** The order stayed with the node until a view showed it, and the only look at whether the host lived came before the order.

**Fix.** An `expel`, with or without `--dead`, is withdrawn when its command ends, fails, is interrupted or has waited 10 s. A death is proposed only in a round
whose own evidence supports it (`deaths.rs`). A failure of the registry voids what was known of the lease, so a host that comes back just after the registry is safe too.

A write that has already been sent to the registry can't be called back, and may land when that wakes. The error therefore says to look at `moorings status`.

**Cost.** An `expel` no longer waits out a registry's outage, and must be given again. `moorings run` and `moorings up` do that by themselves.

**Test.** `test_an_expel_that_was_interrupted_is_not_carried_out_later` fails without the fix. `crates/protocol/tests/hosts/deaths.rs` has the races.
