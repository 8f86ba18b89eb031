# Bug 200: after a drain was undone, a late step wiped a group that had new values

**How it showed.** Too many hosts were drained at once, so the drains were refused and undone. Aimed puts that returned just afterwards raised `ValueLost` on other hosts, though no node had died.

**Found by.** A tester of the core.

**Cause.** A draining host asks to retire its empty groups. For an aimed group that request waits at the first member, and holds for as long as the group's epoch. `Undrain`, which came with
the fix of bug 107, let the group take puts again and moved no epoch.

**Fix.** `Undrain` begins an epoch in each of the node's open groups (`view.rs`). So whatever was asked during a drain is void after it, even if another drain has begun.

The other steps were read for the same fault. Every other way in which a group can take puts again already begins an epoch. A late `Recruit` or `TakeOver` removes no copy. A late `Promote` removes one, but every put and
answer of its epoch has waited for the newcomer. A late `Open` makes an empty group. A late `Dead` is [bug 6](006-failed-expel-strikes-later.md).

**Cost.** When a drain is undone, the host sends the inventories of its open groups again.

**Test.** `a_late_retirement_wipes_no_group_that_has_taken_puts_again` in `crates/protocol/tests/hosts/undone_drains.rs`. The simulator and the model checks undo no drains.

**Attacked.** A tester repeated the first case six times, and ran 14 clusters under aimed puts and racing drains. Nothing was lost. Several drains of one host could hang: [bug 311](311-two-drains-of-one-host.md).
