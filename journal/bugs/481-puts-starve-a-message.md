# Bug 481: a stream of puts starved a message of many carried values

**How it showed.** A host of 4 MiB was kept full by puts of 256 kB, of which the oldest was dropped three times a second. A message of 128 carried values, 2 MiB in all, never arrived.

**Found by.** A tester suspected it, and a developer showed it.

**Cause.** Such a message gets room for all of its values or for none ([bug 203](203-half-arrived-message.md)). Each bit of room that came free went to a put. A large put had a claim against that, and a message had none.

**Fix.** The parcel that is nearest to its room has that claim (`daemon/precedence.rs`). Once a put or a backup has been refused too, later ones give way, for as long as an eighth of what the parcel lacks comes free every 5 s.
A put whose claim lapses times out and is tried again. A message does not, so it claims afresh every 30 s.

**Cost.** On a full host with such a message waiting, puts and backups wait until it has its room. If it gets no nearer, they wait for up to 5 s in every 30.

**Test.** `test_puts_do_not_take_all_the_room_that_a_message_waits_for` in `tests/puts/test_waiting_for_room.py`, whose case with the smaller puts fails without the fix.
`test_a_message_that_gets_no_nearer_to_its_room_lets_puts_go_on` guards the lapse.

**Attacked.** A tester saw the case with the smaller puts fail without the fix, and only read the claim's lapse and renewal. Ten runs of a minute with messages that waited for room, beside kills, expulsions and drains, lost no flushed message. The claim does not hold fetches back, and a stream of those starves a message in the same way (bug 532).

**Fetches too (bug 532).** Since [bug 342's fix](342-messages-that-share-values.md), a small message also needs all its room at once, and each bit that came free went to a fetch. Now fetches that begin after the claim give way to it,
also those of slices and from the disk. They may be what a program needs before it lets go of anything, so they wait for only 1 s unless the parcel gains.
Both cases of `test_fetches_do_not_take_all_the_room_that_a_message_waits_for` fail without this. The tests of [bug 203](203-half-arrived-message.md) guard the lapse.

**Attacked again.** A tester reran the script of bug 532, which passes, and fetched and sliced beside a message that could not fit. While nothing was let go, two fetches in about 1,470 waited, for 1 s each, in each of three runs. But a loop that fetches one value and lets an older one go revives the claim with each gain, and waits 5 s each time: it made 16 fetches in 33 s, and `fetch(timeout=3)` raised `Timeout` where it had worked (bug 630). No data was lost, and the message came once it had room.

**Fetches waited again and again (bug 630).** Each gain revived a claim that had lapsed. Now fetches give way only until a claim has once gone 1 s without a gain, and no later gain brings that back.
That alone would let readers who each keep their array for a few seconds starve the message again. So if a claim has gained and the message still waits after its 30 s, the next claim allows 5 s for each gain, and also lapses once.

So a fetch waits for 1 s after the last gain, once in 30 s, and for each new message that must wait. Beside a message that has waited for 30 s and is gaining, it is 5 s. No shorter time would do for both:
until a reader lets go, a node can't tell one that will from one that first needs its fetch. A message behind such slow readers now takes 30 s longer.
`test_a_waiting_message_does_not_hold_up_fetches_that_make_their_own_room` fails without this. The tests in `daemon/precedence.rs` guard the second claim.

**Attacked again.** A tester reran the scripts of bugs 532 and 630, which pass, and saw the test fail without the fix. In seven runs, 2 to 16 readers kept a host full, each keeping its array for 0.3 to 20 s. Every message came, and no fetch waited over 5.6 s. In four runs a message came 24 to 31 s later than before, as this page says, and the last of three came after 65 s where it had taken 7.
