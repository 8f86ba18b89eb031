# Bug 3894: a recovery that loses many changes of names leaves values for good

**Found by.** The model that fixed [bug 3748](3748-going-back-frees-a-value-that-was-published-again.md), of which it is what is left.

**How it shows.** Entries that a recovery loses have replaced or removed some names, and published other values. If those names times those values exceed 250,000 on one host, the rest of the values are never freed.

**Cause.** Each such name inherits each such value of its groups, since the table does not say which were its own. Past the limit the lost ticket stays, and nothing ends it.

**Given up,** with no attempt, since a fix for this rare leak would change what every repair sends. A lost ticket could stay whole, and end with the last of its heirs. That record would have to go with inventories to every later keeper.

**Test.** `test_the_values_of_a_lost_name_are_freed_though_many_names_come_back` in `tests/faults/test_names_in_lost_entries.py` is expected to fail. It passes with 10 names.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `the_others_run_on_and_change_names`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged. Once it is restarted, a handle that is still held raises `ValueLost`, and nothing stays stored.
