# Bug 6027: `status` leaves out streams in silence

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** With 1,001 streams of ten cursors, `stats()` had 910. The one whose writer waited was missing, and nothing said that the list was cut.

**Cause.** The list ended after 10,000 rows, in the order of the alphabet.

**Fix.** Streams whose writers wait are taken first, and then those with the most items. `streams_not_shown` counts the rest, in `stats()`, `status`, `ls`, `top`, the page and the metrics.

**Test.** `test_a_list_of_streams_that_is_cut_says_so_and_has_the_one_that_is_held_up` in `tests/watching/test_commands.py`. It does not look at `top` or the page.

**Cost.** Each look sorts the streams.
