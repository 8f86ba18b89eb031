# Bug 105: long bodies for a paused host filled the sender's store

**How it showed.** During a pause of 25 s, `send` never blocked. It raised `StoreFull`, and so did another worker's put on that host.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Back-pressure counted only a link's frames, and a long body adds 30 bytes to those.

**Fix.** A body counts towards its link's backlog until its parcel is acknowledged. Bodies for hosts that don't answer may also take no more than a quarter of the store. So that a healthy link is not throttled for a window, a megabyte of bodies is acknowledged at once.

**Cost.** After over 4 MiB of bodies, senders to that host wait for a round trip. We did not measure that. There are a few more acknowledgements.

**Test.** `test_long_bodies_for_a_paused_host_leave_room_in_the_senders_store`.

**Attacked.** A second reader only read the fix, and reran its script and its tests, the tests under load.
