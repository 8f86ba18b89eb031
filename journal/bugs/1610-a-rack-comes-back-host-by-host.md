# Bug 1610: after a short outage of the larger rack, both copies were in the smaller one

**How it showed.** A rack of three hosts was paused for 8 s, and they woke a second apart. The rack of two died a second later, and 42 of 60 values were lost.

**Found by.** A tester of an attempt at the rest of [bug 912](912-two-walled-hosts.md), which caused it. It was never released.

**Cause.** An owner that heard few hosts had added a keeper in its own rack. Once one host of the other rack answered, it dropped the backup there, which was still unheard, and only then began to copy to that rack again.

The same attempt had two more faults. Ticket calls waited 30 s, and not 6, if an owner came to hear few hosts in mid-repair (1611). And three checks of the model failed, since a group later dropped a living keeper (1621).

**Fix.** The attempt was undone, but for a keeper that has been expelled. A further rule about racks had mended the first case, and neither of the others.

**Cost.** That part of bug 912 is back.

**Test.** The model's `false_alarms`, `keepers_lost_in_turn` and `everything_at_random` fail with the attempt. None replays the outage of a rack.

**The attempt, attacked.** A tester of the third fix cut five and seven hosts in two racks apart for 6 to 10 s under a load of puts and open tickets, with the registry on either side, on both or on neither, and paused the larger rack (14 rounds). Nothing was lost, calls went on within 3 s of each heal, and the views settled. But when the larger rack woke host by host, the owner dropped its only copy there before it had made another, so the smaller rack's death lost values that survived before (bug 1610, 3 of 3 runs). And ticket calls waited 30 s, not 6, when an owner came to hear few hosts in mid-repair (bug 1611); drains, full hosts and cuts long enough for an expulsion were not tried.
