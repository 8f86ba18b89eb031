# Bug 75: a body that was larger than its receiver's store stopped all its mail, with no error

**How it showed.** A message of 40 MB to a host with 32 MiB never arrived, nor anything after it from that sender, not even word that the sender had left. Other senders then blocked too.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The receiver's node waited for room for the body, for ever, and held back all that followed.

**Fix.** A message is too long if its body, or the values that it carries, could not be let into an empty store. The node marks it, passes it on without its body and its handles, and lets the sender free them. The `recv` that would have returned it raises `StoreFull`, names the sender and the cause, and discards it. Order and tags work as usual.

**Cost.** That message is lost, and only its receiver is told.
The top bit of a body's first byte is that mark, so what a node says to its workers has changed.

**Test.** `test_a_body_that_its_receivers_store_cannot_take_is_an_error_in_its_place`.

`test_so_is_a_message_whose_carried_values_outgrow_the_store` is for carried values.

**Tickets.** An addressed ticket whose carried values outgrew its addressee's store waited in the same way, and held back its maker's later messages to that worker. The addressee's node now answers `TooLong`, which is a new message.
The maker's node withdraws the ticket from all its addressees, and `dumps` raises `StoreFull`. The tests are `test_a_ticket_whose_carried_values_outgrow_the_store_holds_up_no_mail` and `test_such_a_ticket_is_refused_and_its_other_addressees_hold_nothing`.

A parcel that outgrew the store by only a few pages still waited: [bug 282](282-a-few-pages-too-large.md).

**Attacked.** A second reader sent 200 carried values of 16 KiB to a store of 2 MiB, with a short body and a long one. Both hung, and are mended. The ticket was found in the same way.
A third reader tried 17 sizes around the limit. Short values were counted at their length, though they take up to twice that (and at least 64 bytes), so 1,000 of 2,049 bytes still hung. They now count for their slots: `test_short_carried_values_count_for_the_room_that_they_take` failed before.
A tester made tickets of 200 and 3,000 carried values for a small store on real nodes: with two addressees there, with either addressee's host paused, with a maker that timed out or closed, and with an addressee that had gone.
Each `dumps` raised, nothing stayed held, and later mail arrived. Short values of mixed sizes gave bug 282.
