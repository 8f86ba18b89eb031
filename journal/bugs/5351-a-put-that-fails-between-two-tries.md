# Bug 5351: a team's put that fails between two tries is made again

**How it showed.** `test_a_repeated_put_global_raises_once_its_backup_has_found_no_room` once had no `StoreFull` within 26 s, though a put gives up on room after 20 s.

**Cause.** The fix of [bug 4002](4002-a-repeated-put-global-hides-a-full-backup.md) gave a call a second put, with 20 s of its own, if the first had failed while no try was waiting. The test's tries last 1 s each, so
the twentieth ends within milliseconds of the put. Now and then the failure fell in the gap. A pause between two tries reproduces it every time.

**Fixed.** The second put has gone. The tries of a call share one put, and its end is the call's, whenever that comes. So a repeated call does what one with no timeout would.

**Test.** `test_it_raises_as_soon_if_its_put_fails_between_two_tries`, in `tests/arrays/test_repeated_calls.py`. The first test is as it was.
