# Bug 76: long messages to a full host deadlocked

**How it showed.** With no fault, `recv` waited for ever for one of three long messages.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A body that found no room was tried again only with the next chores. A later body that came in between took the room that had just come free. It was held back behind the first, and so never gave it up.

**Fix.** Fetches, bodies among them, get room in the order in which they were wanted: while one waits, later ones wait behind it.

**Cost.** On a host that is beyond its limit for fetches, a new one may wait up to 20 ms longer.

**Test.** `test_a_later_fetch_does_not_take_the_room_that_a_body_waits_for` forces the race, with a fetch in the place of the later body.

**Attacked.** A second reader only read the fix, and reran its script and its tests, the tests under load.
