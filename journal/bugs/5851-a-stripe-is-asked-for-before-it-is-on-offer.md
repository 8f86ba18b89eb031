# Bug 5851: a host in a line was asked for a stripe that it had yet to offer

**Found by** looking for every way in which `a_shorter_value_spreads_in_a_tree` could fail on a busy machine.

**How it showed.** Only as a cost. With 10 to 90 ms put between the starts of a pull's stripes, and seven hosts that began at once, the source sent 2.5 to 4 copies in place of 2, in five runs of five.

**Cause.** Each stripe began to run as soon as it was on offer. So one could join the line while the starting thread waited for a core, and a host behind then asked for another, was told that it was lacking, and went back to the source.

**Fix.** All stripes are on offer before any runs. With the same delays, the source sent 2 copies in five runs of five.

**Test.** `a_shorter_value_spreads_in_a_tree`, in `crates/transport/tests/lines.rs`, now notices one stripe that goes astray. It does not force the race, which takes a delay in the product's code.
