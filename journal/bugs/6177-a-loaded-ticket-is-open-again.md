# Bug 6177: a loaded ticket is open again after two deaths

**Found by.** A model that tried the journal's admitted gaps on real nodes.

**How it shows.** A value is published, and also has an open ticket. Its backup is cut off, and a slow link draws out the repair. A worker loads the ticket. Then the owner's host and the loader's lose power, and the backup comes back. The ticket is listed again, and holds its 40 MiB for good.

**Cause.** The load is confirmed with no word from the silent keeper, since the value is in an edition. That rule looks at the values, and not at the ticket, so the ticket's end reaches that keeper late or never. It widens [bug 96](096-node-dies-in-ticket-call.md) from a moment to a whole repair.

**Not fixed.** Only the load of an edition's or an item's own ticket should be spared that wait. That would end [bug 6173](6173-a-read-waits-for-a-whole-repair.md) too. It changes a rule of listing, so it needs the model checks and the simulator, and was not built.

**Test.** `a_loaded_ticket_of_a_published_value_stays_ended_after_two_deaths`, in `crates/protocol/tests/hosts/names.rs`, is expected to fail. It has seven of the protocol's hosts and holds the repair back, and the value is freed if the backup was not away.
On real nodes only the finder's scene shows the bug, which has seven hosts with five voters and takes a minute. Three or five hosts with an arbiter did not, nor five with three voters, and we did not find why.
