# Bug 815: one lost value freed the other arguments of a Dask graph

**How it showed.** A value lost all its keepers between `submit` and the scheduler's reading of the graph. Another argument, whose keepers were sound, then raised `HandleExpired`.

**Found by.** A developer, following a lead.

**Cause.** One open ticket holds all the handles of a graph on its way, and the reader loaded that first. A load that meets a lost value spends the ticket and gives no handle, so nothing held the rest.

**Fix.** The reader loads each handle while the open ticket still holds it, and then cancels that. Scattered data goes the same way.

**Cost.** The reader's node asks for each value by itself, where it asked for all at once. A reader that is killed while it unpickles leaves the ticket, as one that was killed just before always did.

**Test.** `test_a_value_that_is_lost_on_its_way_to_the_scheduler_takes_no_other_with_it` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester saw the new test fail on the code before the fix. Scattered data, which takes the same new path, left nothing after six outages of its receiver's node. By reading, the ticket of a reader that is killed while it unpickles stays, as in bug 890. No other loss of a value was tried.
