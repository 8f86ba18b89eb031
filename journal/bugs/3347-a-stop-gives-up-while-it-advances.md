# 3347: a stop gives up while its handover advances

**Found by** a model that tested the fixes of stops and names.

**How it showed.** If the hosts that stay were full or briefly paused at first, a stopping node gives up after 60 s in the middle of a steady copy, and all its last copies are lost.

**Cause.** `Handover::poll` counts pulled bytes as progress only in a host's first turn as a group's newcomer.

**Fix.** A later turn counts too, once it has pulled for over twice as long as any before it. And a stop does not give up while bytes have moved in the last 7 s, for up to ten more minutes.

**Test.** `test_a_stop_waits_for_a_host_that_was_full_at_first` in `tests/leaving/test_stops.py`.
