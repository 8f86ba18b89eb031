# Bug 5771: a long put makes attempts beside one that is being pulled

**Found by** a model that put 2 GB values into nearly full stores.

**How it showed.** One backup refused a long put, and found room a moment later. While it pulled, the put tried one more backup after another, and each that had room pulled the same bytes.

**Cause.** A put judged itself by its last attempt alone. So that one's refusal, its silence while it waited for room, or any new view once every group had been tried, called for another.

**Fix.** An attempt that finds room counts as the put's latest from then on, and gets a new timer. Every rule that looked at the last attempt now looks at that one.

**Test.** `a_long_put_makes_no_attempt_beside_one_that_has_found_room_until_that_stalls`, in `crates/protocol/src/calls/puts/mod.rs`.
