# Bug 1440: `moorings cancel` failed while workers used other open tickets

**How it showed.** On six sound hosts whose workers kept pickling handles, `moorings cancel` waited 11 s and said that a backup had not confirmed. It had cancelled the ticket, and every retry failed too.

**Found by.** A tester of the operator's tools.

**Cause.** The command needed one round in which no owner was waiting for its followers to confirm anything, about any ticket. Under load some owner always is.

**Fix.** An owner notes which ticket each unconfirmed mirror is about, and answers for the one that is being cancelled. It still waits for its keepers to have the inventory. The simulator and the model ask the same question.

**Cost.** An owner keeps a ticket's id for each mirror that is under way.

**Test.** `test_an_operators_cancel_does_not_wait_for_other_tickets` in `tests/tickets/test_tickets_under_faults.py`.

**Attacked.** A tester reran the first script, which passes, and cancelled eight tickets under load while one host was paused and another then killed: each cancel succeeded, and no ticket could be loaded. The new test passed three times and fails on the older code. By reading, the model and the simulator now count a cancel as over in all the states that they did, and more, so they demand no less. The scripted traps pass even if the owner ignores unconfirmed mirrors altogether, as they would have before, so only the owner's unit test looks at that.
