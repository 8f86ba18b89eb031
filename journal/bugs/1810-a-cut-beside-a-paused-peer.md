# Bug 1810: a cut of under 27 s can expel a host whose only peer was paused

**How it showed.** The simulator's seed 1076, with `--ambush`. A host's only peer was paused at 58 s. The host was cut off from two other machines at 65 s, and
those joined at 81 s. At 89.6 s they were most of the members, and it resigned, after a cut of 24 s. Its workers are expelled. No value is lost.

**Cause.** A stranded host resigns once nobody has answered it for 30.5 s, since [the members take some seconds to agree](../decisions/beats-and-leases.md) that it is stranded.
That count began with its peer's pause, when there was nobody who could have answered.

Seed 1449, with `--ambush --plots`, then showed the same after a crash of the host's peers.

**Fix.** The host's own count may only correct the log's by a few seconds: it resigns only once the beats have had it stranded for 28 s.
Leaving out the time in which no other member renewed would have mended the first seed alone.

**Test.** `a_host_survives_a_short_cut_that_follows_its_only_peers_pause`.
