# Bug 542: a `dumps` that waited for a dead backup was confirmed by a lone host

**How it showed.** Of two hosts, the backup was killed, and a `dumps` waited for it. After `moorings expel --dead` it returned, where `NotSaved` is promised. One death later its load raised `ValueLost`.

**Found by.** A tester of the operator's tools.

**Cause.** The refusal of bugs [1](001-dropped-keeper.md) and [447](447-a-drained-host-counts-as-a-backup.md) was made only as a call began. In the new epoch the call asked again, and an owner with no followers answers at once.

**Fix.** Each new view asks the same of the calls that still wait. One whose group has a single keeper, and no other host to keep it, fails, and its ticket is withdrawn. A call still waits for a keeper that is only absent.
The node does not try such a call again, as it does one that was refused at once: the withdrawal could overtake the second try, and end a ticket that had been confirmed. So it has a reason of its own, `BackupGone`.

**Cost.** Such a call raises `NotSaved` at once, even if another host is about to join.

**Test.** `a_host_whose_backup_dies_while_it_waits_makes_no_open_ticket`, in `crates/protocol/tests/traps/down.rs`, fails without the fix. Two oracles [allow the new refusal](../runs/test-changes.md).

**Attacked.** A tester reran the first script, with two hosts and with a drained third. Both times the waiting `dumps` was refused. The change was otherwise only read.
