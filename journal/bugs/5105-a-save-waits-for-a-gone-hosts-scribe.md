# Bug 5105: a save waits 15 s for a host that has left

**How it showed.** A node was stopped just as a `save` began. It left at once, but the save, which takes a tenth of a second, waited 15 s.

**Cause.** `Crew::hire` waits for each host's scribe to greet it. A scribe can be watched only once it has, since its id is unknown until then.

**Fixed.** After each 50 ms without a greeting, it asks its own node for the members, and stops waiting for hosts that are not among them. Twelve tries of the race took 0.12 to 0.16 s.
A scribe that fails to start on a host that stays still costs 15 s.

**Test.** `test_a_save_does_not_wait_for_the_scribe_of_a_host_that_has_left`, in `tests/saves/test_saves_under_faults.py`.
