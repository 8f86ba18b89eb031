# Bug 1440: `moorings cancel` failed while workers used other open tickets

**How it showed.** On six sound hosts whose workers kept pickling handles, `moorings cancel` waited 11 s and said that a backup had not confirmed. It had cancelled the ticket, and every retry failed too.

**Found by.** A tester of the operator's tools.

**Cause.** The command needed one round in which no owner was waiting for its followers to confirm anything, about any ticket. Under load some owner always is.

**Fix.** An owner notes which ticket each unconfirmed mirror is about, and answers for the one that is being cancelled. It still waits for its keepers to have the inventory. The simulator and the model ask the same question.

**Cost.** An owner keeps a ticket's id for each mirror that is under way.

**Test.** `test_an_operators_cancel_does_not_wait_for_other_tickets` in `tests/test_tickets_under_faults.py`.
