# Bug 6342: a put stays in one rack just as a host of another joins

**Found by.** The simulator, in seed 560 of `--aimed --laggards --actions 1500`. It is a gap in [the rule for racks](../decisions/puts-and-racks.md), and was never released.

**How it shows.** The only other rack is away, so a put is made in its owner's own. A host of a third rack joins. The put is then confirmed in one rack, by a node whose view has that host.

**Cause.** The backup's answer had waited for the new view, and was handled as that was installed. The node asked whether the other racks were away only afterwards, so it acted on a word about the old members.

**Fix.** A view that has a new staying member in another rack ends that word at once.

**Test.** The seed, in `testing/sim/tests/failed_seeds.txt`.
