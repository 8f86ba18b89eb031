# Bug 3802: a recovered name holds nothing

**Found by** a model that tested the core under faults.

**How it showed.** Two names hold one value. Entries that a recovery loses remove one of them, so it is published again after `--accept`. Once the value's keepers have gone back, a lookup of that name gives the right bytes.
Then, with no further fault, the other name is removed. The value is freed, and the first name raises `Timeout` for good: it "means an object which has been freed". If the lost entries remove nothing, the value stays.

**Promise.** A name holds its handles until it is replaced or removed. A change that no surviving host had heard of is undone.

**Cause.** The fix of [bug 3748](3748-going-back-frees-a-value-that-was-published-again.md) is incomplete. The lost entries ended the edition's ticket, and `end_unpublished`, in `keeper/going_back.rs`, lets it inherit only from *lost* published tickets.
It inherits nothing that a known name holds. By the code, the same goes for what an open ticket or a worker holds, and for a name that was replaced.

**Fix.** Open.

**Test.** `test_a_recovered_name_holds_its_value_once_a_second_name_has_gone` in `tests/faults/test_names_that_lost_entries_ended.py` is expected to fail.
