# Bug 6: an `expel --dead` that had failed was carried out later, on hosts that were back

**How it showed.** Two hosts and the registry fell silent together. `moorings expel --dead` failed for each. The hosts came back, and when the
registry did too, the node declared both dead. Saved values raised `ValueLost`.

**Cause.** The order stayed with the node until a view showed it, and the only look at whether the host lived came before the order.

**Fix.** An `expel`, with or without `--dead`, is withdrawn when its command ends, fails, is interrupted or has waited 10 s. A death is proposed only in a round
whose own evidence supports it (`deaths.rs`). A failure of the registry voids what was known of the lease, so a host that comes back just after the registry is safe too.

A write that has already been sent to the registry can't be called back, and may land when that wakes. The error therefore says to look at `moorings status`.

**Cost.** An `expel` no longer waits out a registry's outage, and must be given again. `moorings run` and `moorings up` do that by themselves.

**Test.** `test_an_expel_that_was_interrupted_is_not_carried_out_later` fails without the fix. `crates/protocol/tests/hosts/deaths.rs` has the races.

**Still open.** If the registry stops with the `Dead` write already on its way, and carries it out when it wakes, a host that has come back meanwhile is taken for dead. The evidence was true, and the
command still running, when it was sent. No fix seems possible: the host can write nothing to the stopped registry that would void the swap, a swap has no deadline, and with more steps the last
one can be as late. `a_death_that_is_on_its_way_to_the_registry_is_called_off`, in `crates/protocol/tests/hosts/deaths.rs`, is expected to fail.

**Attacked.** A second reader found a wider gap before that. A round planned its view, renewed its lease, and only then sent the view, although the command had ended, the host had answered or the node had been paused meanwhile.
The evidence is now looked at again as the view is sent, a withdrawal takes an unsent view back, and a read that is over 4 s old is no evidence. So a registry that needs longer than that for a read and a renewal lets no death through.
`a_death_that_has_yet_to_be_sent_to_the_registry_is_called_off` fails without that.
