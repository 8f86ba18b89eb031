# Bug 1260: in a full cluster, a silent host that keeps nothing holds up an open ticket

**How it showed.** A value's backup was dead, every other host was full, and one of those was paused. `dumps` took 26 s, about until that host was expelled. Before the fix of [1000](1000-a-publish-confirmed-one-copy.md) it returned at once.

**Found by.** A tester of the fix of 1000.

**Cause.** An open ticket does with a copy too few only when every other host has been found full. A silent one can't be tried.

**Fix.** None: the wait is kept, as a cost of that fix. To the owner, a silent host that is full looks the same as one that has room. To pass it over would let a short pause get a ticket confirmed with one copy, which is bug 1000 again. The page of limits now says that it waits.

**Cost.** The call waits until the host answers or is expelled. Full hosts are tried one at a time, and again later: with 14 of them, on a loaded machine, the first `dumps` took 6.8 s, and 97 of the next 341 took 0.3 to 0.6 s. It was not measured with 60, where the first may take 30 s.

**Test.** `an_open_ticket_waits_for_a_silent_host_that_may_have_room`, in `crates/protocol/tests/unreadable.rs`, shows the wait and both its ends.

**Attacked.** A tester read the change that resumes a waiting save at its last value. The look still covers every value before it answers, so it confirms nothing sooner than before. The 43 protocol tests in its file pass, but it was not run on a real cluster. The wait for a silent host is kept, and the argument for that is sound: such a host may have room.

## Listed as open again

It is in the known issues, since the call waits for a host that could not have helped.

**Given up.** What a silent host last said of its room does not hold now, and acting on it would confirm a ticket with a copy too few. A rule for stores that are smaller than the value would pass the test, and leave the usual case as it is.

`test_a_silent_host_that_is_full_and_keeps_nothing_holds_up_no_ticket`, in `tests/membership/test_waits.py`, is expected to fail.
