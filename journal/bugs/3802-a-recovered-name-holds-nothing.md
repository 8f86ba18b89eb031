# Bug 3802: a recovered name holds nothing

**Found by** a model that tested the core under faults.

**How it showed.** Two names hold one value. Entries that a recovery loses remove one of them, so it is published again after `--accept`. Once the value's keepers have gone back, a lookup of that name gives the right bytes.
Then, with no further fault, the other name is removed. The value is freed, and the first name raises `Timeout` for good: it "means an object which has been freed". If the lost entries remove nothing, the value stays.

**Promise.** A name holds its handles until it is replaced or removed. A change that no surviving host had heard of is undone.

**Cause.** The fix of [bug 3748](3748-going-back-frees-a-value-that-was-published-again.md) is incomplete. The lost entries ended the edition's ticket, and `end_unpublished`, in `keeper/going_back.rs`, lets it inherit only from *lost* published tickets.
It inherits nothing that a known name holds. By the code, the same goes for what an open ticket or a worker holds, and for a name that was replaced.

**Fix.** A keeper remembers which of its values have outlived a published ticket. Such an edition inherits every value of its groups that a name has ever held, whoever holds it now.
A host that got the group only in the lost views can't know that, so there it inherits them all. By reading, one that was dropped from the group and filled again in those views is wrongly taken to know.

To inherit every value on every host would be simpler. But a checkpoint that lost entries had replaced would then keep all the scratch values of the workers that going back expels.

**Cost.** One entry for each value that outlives a name. Other names' values can be freed late, which is [bug 3877](3877-a-recovered-name-holds-too-much.md), and count towards the limit of [bug 3894](3894-many-lost-names-keep-their-values.md).

**Test.** `test_a_recovered_name_holds_its_value_once_a_second_name_has_gone` in `tests/faults/test_names_that_lost_entries_ended.py`, and the one after it.

## How it ended

Going back and reserves were deleted: see [freezing](../decisions/freezing.md). Its scene is `the_others_run_on_and_change_names`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged. Once it is restarted, a handle that is still held raises `ValueLost`, and nothing stays stored.
