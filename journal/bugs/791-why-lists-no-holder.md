# Bug 791: `why` gave no warning that a value out of reach may have more holders

**How it showed.** A value's only keeper was paused, and its holder was on that host. `moorings why` called it unavailable, and listed no holder, with no warning.

**Found by.** A developer, beside [bug 744](744-why-shows-no-holder.md).

**Cause.** `why` warned only of a value that a keeper had described: not of one that is unavailable or lost, nor of those that were saved again from it.

**Fix.** It says that there may be more holders in those cases too, if a host has not answered. Its JSON has that as `may_have_more_holders`.

**Cost.** None.

**Test.** `test_why_warns_of_silent_holders_of_a_value_that_is_unavailable`, in `tests/watching/test_commands.py`, fails without the fix.

**Attacked.** A tester saw the test fail without the fix. In two runs, 24 askers made 2,645 `why` commands on one node, through 38 pauses of the other five hosts, one or two at a time. Each either listed the holder or warned that there may be more, as 107 did, and seven failed with an error. The warning for a lost value was only read.
