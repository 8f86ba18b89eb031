# Bug 1080: a paused backup lost its place to a host that couldn't be dialled

**How it showed.** The third host of three had its port closed. The sound backup was paused for a few seconds, and the owner died. The backup came back, but had lost its place and its copies, and couldn't pull them from the third.
When that ended too, the saved values raised `ValueLost`.

**Found by.** A tester of the fix for [bug 913](913-no-repair-onto-the-only-host.md), which caused it, saw the change of keepers. A developer showed the loss, with values that only a ticket held.

**Cause.** A group with no sound host to turn to was repaired as if nobody were shut off. So such a host could replace a keeper, where it should only add a copy.

**Fix.** A newcomer that is shut off joins beside a silent or absent keeper, and replaces nobody (`keeper/repair.rs`). The group then has a keeper too many, until enough fit ones have everything.
One that is shut off is never among those, so it goes when the backup returns.

**Cost.** Where the only other host is shut off, ticket calls wait for a silent or absent keeper, as they do in a cluster of two.

**Test.** `test_a_paused_backup_keeps_its_place_beside_a_host_that_cannot_be_dialled`, in `tests/networks/test_shut_off_hosts.py`, fails without the fix. So do
`a_host_that_is_shut_off_joins_beside_a_silent_backup_and_goes_when_that_answers` and `it_replaces_an_expelled_backup_only_once_it_can_be_dialled`, in `crates/protocol/tests/unreadable.rs`.

**Attacked.** A tester saw the test on real processes pass, and fail on the code before, and found no loss by reading the steps of a takeover and of a surplus keeper. In one run of three hosts, the third shut off and the backup silent until it was expelled, `dumps`, `loads` and the `lookup` of a checkpoint timed out, where they worked before. That is the stated cost: `status` named the remedy, and after the owner's death and `expel --dead` every value was read from the third host.
