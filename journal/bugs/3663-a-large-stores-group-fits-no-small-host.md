# Bug 3663: a large store's group fits no small host

**Found by** a model that tested the fixes of spilling and placement.

**How it showed.** The scene of [bug 3341](3341-a-group-fits-no-single-host.md), with old hosts of 2 GiB, still lost all 80 MiB.

**Cause.** A group's limit followed only its owner's store.

**Fix.** Above 16 MiB, a group is also kept to a quarter of what its owner's open groups have. That costs a few more twins in a store that is mostly empty.
The smallest member's store would be no guide, since those hosts join later. Hosts that each have room for under a quarter may still take nothing.

**Test.** `tests/leaving/test_stops.py`.
