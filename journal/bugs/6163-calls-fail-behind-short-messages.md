# Bug 6163: puts and publishes fail behind other workers' short messages

**Found by.** A model that tried on real nodes what the journal only admitted.

**How it shows.** Four workers fill their host's link of 8 Mbit/s with messages of 20 KB. A put of 50 KB and a `publish` on that host both fail after 45 s, with no fault.

**Cause.** Mail shares each link with the protocol's own words, and was bounded only in bytes. At that rate 4 MiB for each of four peers are 16 s, for every step of a put.

**Fix.** Once mail has waited a second for a peer that is taking it, that link may have only as much unsafe mail as the peer handles in a third of a second, and at least 64 KiB (`wire/pace.rs`). The limit is lifted 2 s after senders stop reaching it, or when the peer falls silent. A team's news is never held back.

| option | verdict |
| --- | --- |
| `send` waits while the oldest mail is old. | Not built. A flood writes 4 MiB in milliseconds, before any of it has an age, and would do so again each time that the link emptied. |
| Begin each link with a small limit, and let it grow. | Not built. It would spare the first burst too, but senders to a host that has just been paused would stop at once, for half a second. |
| A limit by the measured rate, from the first sign of a queue. | Chosen. It counts only unsafe mail, so senders go on while a host that has returned works through what a deputy has. |

**Left.** The first 4 MiB for each peer still go in at once. In the finder's scene the put begins just behind those, and takes 18 s, and the `publish` 20 s. On a link of under about 4 Mbit/s, or with more peers, that one burst could still outlast a call.

**Test.** `a_slow_link_keeps_under_a_second_of_mail_and_stays_busy` in `crates/protocol/tests/hosts/links.rs`.

**Still open.** On 5b1ad413 the finder's scene failed again: the put took 15.5 s, and the `publish` raised `Unavailable` after 60 s. It has no expected failure yet.
