# Bug 760: a host that was left out of a restore made the next one free what the first had served

**How it showed.** With `--copies 1`, one host of three was cut off while day 2 replaced day 1, which it kept. Day 2's keeper died, the third host was paused, and the registry was emptied.
A restore without those two gave day 1, which was looked up. The third host joined again. After another loss and restore the name raised `ValueLost`, and day 1 was freed.

**Found by.** A developer, in following a tester's suspicion that such a host could bring [bug 650](650-an-edition-of-a-lost-view.md) back.

**Cause.** A host keeps what it remembers of names when it is expelled. It had day 2 as published, and nothing said that a restore had come since.

The suspicion itself was of a host that had read a lost *view*. That one never joins again: the registry's views don't follow from its own, so it stalls until it is restarted, and then remembers nothing.

**Fix.** The rule of [bug 516](516-a-failed-publish-comes-back.md). A lost edition never displaces one for which a restore has vouched since, whoever remembers it. The first restore could not know of day 2, since all who did were left out.

Two gaps near bug 650 were closed from reading, and have no test. A review now judges editions by the view that its node had when it began, and not when it ended.
And a restore that recalls an edition of a lost view still tells the members its highest revision in the present one.

**Cost.** None besides.

**Test.** `test_a_host_that_was_left_out_of_a_restore_frees_nothing_by_what_it_remembers` in `tests/test_repeated_restores.py` fails without the fix.
`test_a_host_that_has_read_a_lost_view_does_not_join_again` there is the suspected case, and passes with or without it.

**Attacked.** A tester saw the test fail without the fix and pass with it; the test of the suspected case passes either way, as the page says. Other ways for a left-out host to overturn a restore were only read. The same rule frees a confirmed checkpoint in bug 832.
