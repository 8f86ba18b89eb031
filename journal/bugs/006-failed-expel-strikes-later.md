# Bug 6: an `expel --dead` that had failed was carried out later, on hosts that were back

**How it showed.** Two hosts and the registry fell silent together. `moorings expel --dead` failed for each. The hosts came back, and when the
registry did too, the node declared both dead. Saved values raised `ValueLost`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The order stayed with the node until a view showed it, and the only look at whether the host lived came before the order.

**Fix.** An `expel`, with or without `--dead`, is withdrawn when its command ends, fails, is interrupted or has waited 10 s. A death is proposed only in a round
whose own evidence supports it (`deaths.rs`). A failure of the registry voids what was known of the lease, so a host that comes back just after the registry is safe too.

A write that has already been sent to the registry can't be called back, and may land when that wakes. The error therefore says to look at `moorings status`.

**Cost.** An `expel` no longer waits out a registry's outage, and must be given again. `moorings run` and `moorings up` do that by themselves.

**Test.** `test_an_expel_that_was_interrupted_is_not_carried_out_later` fails without the fix. `crates/protocol/tests/hosts/deaths.rs` has the races.

**Given up.** If the registry stops with the `Dead` write already on its way, and carries it out when it wakes, a host that has come back meanwhile is taken for dead, and its copies are lost. The evidence was true, and the
command still running, when it was sent. No node can tell that from a write that landed at once, whose answer was lost as the registry stopped, and a host that woke just afterwards. That is the case that `--dead` warns of.
Four ways out were looked at.

- *Calling the write off.* The host can write nothing to a stopped registry that is sure to land first, and a swap has no deadline.
- *Two writes, of which the first only expels.* This was built. A late first write then lost nothing, but the second can be as late, and a host that wakes without the registry knows of neither. So the risk stayed the same.
  And a fetch that waited for the dead host raised `Unavailable` between the two, where tests rightly demand `ValueLost`. It was undone.
- *Letting the host keep its copies, and offer them again.* Take two histories. In one the write lands late. In the other it lands at once, one node reads it and raises `ValueLost`, the registry stops,
  that node dies, and the host wakes. When the registry is back, every living node finds the same view and has heard the same. The first history wants the copies back. The second forbids it, since `ValueLost`
  means that no keeper will ever have the value, and a program may have acted on that. So the copies can't return unless every member swears that it has not raised it, and that fails whenever one has gone.
  That partial cure was not built. It would also need every holder to go on reporting values that are lost, for good, or those that came back would be freed under their handles.
- *Recording each `ValueLost` before raising it.* That record is then the last write, and can be as late.

Whatever step makes a loss final, a host can wake just after it has been decided on.
`a_death_that_is_on_its_way_to_the_registry_is_called_off`, in `crates/protocol/tests/hosts/deaths.rs`, is expected to fail.

**Attacked.** A second reader found a wider gap before that. A round planned its view, renewed its lease, and only then sent the view, although the command had ended, the host had answered or the node had been paused meanwhile.
The evidence is now looked at again as the view is sent, a withdrawal takes an unsent view back, and a read that is over 4 s old is no evidence. So a registry that needs longer than that for a read and a renewal lets no death through.
`a_death_that_has_yet_to_be_sent_to_the_registry_is_called_off` fails without that.

A tester reran the first case, which passes, and read the argument for giving up. A lease of etcd's is no deadline for the swap either, since its expiry is one more write, which races with it. No fix is left to try.
