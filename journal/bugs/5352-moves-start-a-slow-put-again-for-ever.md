# Bug 5352: moves start a slow put again, for ever

**Found by** the simulator, in its first run with capped links and small stores.

**How it showed.** With no fault, a put of 66 MiB into stores of 100 MiB, on links of 4 MiB/s, had not ended after ten minutes. It went through more than a view a second.
The old deadline would have hidden this as `NotSaved`.

**Cause.** The put's own bytes made its host laden, so that offered the put's group to another. A group with nothing saved moves at once, which ends the attempt. The next attempt made another group worth moving.

**Fixed.** An owner begins no move of a group most of whose bytes are not yet saved. Refusing for any open put would let a busy owner keep a full host from ever moving anything.

**Test.** `in_small_stores_only_a_wait_for_room_fails_a_put`, in `testing/sim/tests/busy_links.rs`. Seeds 0 and 25 showed it.
