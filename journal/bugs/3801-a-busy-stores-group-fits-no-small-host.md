# Bug 3801: a group from a busy time fits no small host

**Found by** a model that tested the core under faults.

**How it showed.** In the scene of [bug 3663](3663-a-large-stores-group-fits-no-small-host.md), the worker holds 800 MiB of scratch values while it puts the 80 MiB, and then drops them.
With no fault, SIGTERM to the two hosts of 2 GiB loses the published name, after over 60 s, beside six empty hosts of 48 MiB. With no scratch values the stop takes under a second.

**Promise.** A stopping node hands over the values that only it keeps, unless no host has room. The fine print says that groups are smaller in a store that is mostly empty.

**Cause.** The fix of bug 3663 is incomplete. `Sizes::limit`, in `puts/sizes.rs`, is a quarter of what the store has at the time of the put, and `best_group` fills one twin to that limit before the next.
So values that are put together share a group, which is never split when the rest are freed. A group moves whole, onto one host.

**Fix.** Where a group may pass 16 MiB, an owner opens twins so that it has four to fill, and puts take turns among them. So a run of puts is spread over at least four groups, for a few more groups in the view.
A group is still never split, so hosts that each have room for under a quarter may take nothing.

**Test.** `test_a_stop_spreads_what_was_put_beside_values_that_have_since_gone` in `tests/leaving/test_stops.py`.
