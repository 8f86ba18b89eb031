# 3748: going back frees a value that was published again

**Found by** a model that tested the later repairs of stops.

**How it showed.** Entries that a recovery loses publish a value again, and end the edition that first held it. When its keepers go back, they free the value, and the first name raises an error for good.

The finder withdrew its first case, rightly. There the lost entries had also freed the edition's body, which [stays freed](../superseded/going-back.md#what-is-left). The bug shows when the recovered host keeps the body, and only the others keep the value. That lookup works with `end_unpublished` switched off, and failed with it.

**Cause.** The lost entries ended the first edition's ticket, and `end_unpublished` ended the second's. The recovered table has the first edition, but nothing held its value any more. `end_unpublished` came with the fix of bug 3642.

**Fix.** The table names an edition's groups, and not its values. So an edition with no ticket left in one of its groups inherits every value that a lost ticket holds there. To match by name would miss a value that was renamed.

**Cost.** A value that only a lost name held may stay until those editions are replaced. A host makes at most 250,000 such entries, since they number names times values. Past that it leaves the lost tickets in place, and their values leak, which is [bug 3894](3894-many-lost-names-keep-their-values.md).

**Test.** `test_a_value_that_lost_entries_renamed_lasts_as_long_as_its_first_name` in `tests/faults/test_names_in_lost_entries.py`.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `the_others_run_on_and_change_names`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged. Once it is restarted, a handle that is still held raises `ValueLost`, and nothing stays stored.
