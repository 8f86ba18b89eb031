# Bug 3877: a recovered name holds too much

**Found by** the model that fixed [bug 3802](3802-a-recovered-name-holds-nothing.md). That fix widens a cost of the fix of bug 3748.

**How it shows.** Entries that a recovery loses replace or remove a name, so its old edition is current again. The values of other names in the same groups then outlast those names, until this one is published again or removed.

**Cause.** The table has an edition's groups, and not its values, so it inherits all that may have been its own.

**Given up,** with no attempt. The leak ends with the name's next edition, and the loss that it replaces was worse. A keeper could remember each ended ticket of each value, but a value that is in every checkpoint would add an entry at every step.

**Test.** `test_it_does_not_keep_the_values_of_another_name`, in `tests/faults/test_names_that_lost_entries_ended.py`, is expected to fail.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `the_others_run_on_and_change_names`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged. Once it is restarted, a handle that is still held raises `ValueLost`, and nothing stays stored.
