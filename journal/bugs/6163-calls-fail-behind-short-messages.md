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

## It failed again

On 5b1ad413 the finder's scene failed once more: the put took 15.5 s, and the `publish` raised `Unavailable` after 60 s. Yet it then passed 19 runs of 19.

We first blamed the first burst, since TCP shares the link unevenly and the slowest peer needs 30 s for its 4 MiB. So we built the small first limit after all, of 512 KiB. One `publish` still took 32 s, and another 47.
A line of log at each look showed why. The scene's short queue drops packets, so each connection stands still for a second or more every so often. That counted as silence and lifted the limit, and 4 MiB went in again within milliseconds. The finder's scene mostly ends before that happens.
One that goes on putting and publishing for 100 s showed it in every run.

**The second fix.** A link on which old mail has moved for 2 s keeps its limit through a silence of up to 10 s.

| at 8 Mbit/s, for 100 s | runs with an error | a put and a `publish` after the first, p50 of each run | the mail's rate |
| --- | --- | --- | --- |
| before | 4 of 4 | 15 to 87 s | 6.1 to 6.7 Mbit/s |
| any limit lasts through 10 s of silence | 0 of 4 | 3.1 to 3.7 s | 4.8 to 6.0 |
| **only a slow link's does** | 2 of 14 | 2.7 to 6.9 s | 3.9 to 6.3 |

The second row lost because a healthy peer that is paused part way through its mail has a limit for a look or two. It would have kept that, and its senders would have waited.
The small first limit cut the first put from about 18 s to 4. But it fails six tests of deputies, which demand among other things that no sender waits for a host that has just been paused. It is in "Try a small first limit on each link's unsafe mail", and gone in "Remove the small first limit".

**Cost.** The mail's rate on that link fell by about a sixth. Some of that went to the puts that now get through, and we did not measure how much. If a host behind a slow link dies, its senders keep the small limit for 10 s.

**Tests.** `a_slow_link_that_stalls_takes_no_new_burst_until_its_peer_is_long_silent` fails without the fix. `a_peer_that_falls_silent_part_way_through_its_mail_is_not_taken_for_slow` fails with the second row's rule.

## Still open

The first burst remains. `a_put_is_saved_in_time_behind_the_first_burst_of_mail` shows it at 80 kB a second, and is expected to fail.
The two runs above that had an error were not traced. A stall of over 10 s lets a burst in as before, and one of eight traced runs had a stall of 23 s.
At 4 Mbit/s the scene failed in all six runs, of which two had the second row's rule, and twice the flooding host was expelled after 30 s. The log has connections of its own, so we suspect that lost packets starved those, but did not trace it.
The whole fix is for the protocol's words to pass mail that has not been written yet. That changes the order on a link, and was not tried.
