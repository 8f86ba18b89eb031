# Bug 447: beside a drained host, a lone host confirmed an open ticket with one copy

**How it showed.** Of three hosts, one had been drained and still ran, and another stopped. A `put` raised `NotSaved`, but `dumps` returned. One death later its load raised `ValueLost`.

**Found by.** A tester of the operator's tools.

**Cause.** The refusal of [bug 1](001-dropped-keeper.md) counted members. One that is being drained never becomes a keeper.

**Fix.** For each of the ticket's groups, it counts the members that keep it or are staying. One that is merely full counts: it is named as the newcomer, and fills when it has room.
Until then the ticket has as many copies as its value, which is [the limit](../../docs/reference/promises.md) on any repair.

**Cost.** Such a host raises `NotSaved` until another joins.

**Test.** `a_host_beside_a_drained_one_makes_no_open_ticket`, in `crates/protocol/tests/traps/down.rs`, fails without the fix. `a_backup_that_is_being_drained_counts_for_an_open_ticket` guards the other side.
Two oracles [allow the new refusal](../runs/test-changes.md).

**Attacked.** A tester reran the case, and saw the test fail without the fix. The two oracles were read: they allow the refusal only where the fix makes it, and no more than before if nobody is being drained. But the rule is applied only as a call begins. A `dumps` that is already waiting when its backup is found dead is still confirmed by a lone host, as it was before (bug 542).
