# Bug 6002: with no fault, puts keep both copies in one rack

**Found by** a model that checked a record of clients' calls, with a new rule on racks.

**How it showed.** Racks of four and two hosts were filled to three quarters from the larger. Every put returned, and the loss of that rack then lost 16 of 144 values.

**Cause.** A group that spans racks was only ranked before one that does not. So a put that the other racks had refused took the next group, in its own.

**Fix.** [A put may use such a group only while the log says that no other rack answers.](../decisions/puts-and-racks.md) In the same scene 128 puts return and the next raises, and none is lost.

**Cost.** A cluster is full for a rack once the other racks are. Here that is at 128 values where it was at 192.

**Test.** `a_put_waits_for_room_in_the_other_rack`, in `testing/sim/tests/layouts/main.rs`. With the flaw `StayInRack`, four of its twelve values are in one rack.
