# Bug 1443: a keeper that had read of its expulsion could not restore, so the only live copy was out of reach

**How it showed.** One of two hosts was paused and expelled, and the other died. The first woke and read of its expulsion, and the registry was emptied before it had joined again.
It kept a checkpoint, and logged that `moorings restore` should be run. That said "the node is not in a cluster now", every time. A restarted node waited for the restore too, so no member would ever exist.

**Found by.** A tester of the operator's commands.

**Cause.** `perform`, in `crates/daemon/src/admin/operations/mod.rs`, ran every command as a member.

**Fix.** A stalled host that its newest view still names can restore, if `--without` has every other member of that view. It writes back that view and its annals, and expels those members.
It asks nobody, so the names are left unsettled. It then joins, and they are mended as they are when any absent keeper comes back. It first listens for members that it has never heard of ([bug 1541](1541-an-outsider-restores-beside-a-member.md)).

**Cost.** None for a member. Such a host can't ask the members, so the operator must know that they are gone, as for any `--without`. Calls about names wait for the first sweep after it has joined.

**Test.** `test_an_expelled_keeper_restores_when_no_member_is_left`, on an empty and an old registry. It also checks that a member which is not named stops the restore, and that neither an older edition nor a removed name comes back.

**Attacked.** A tester found that the keeper's restore succeeds although a live member, which joined while the keeper was paused, has not been named; the keeper is then stalled for good (bug 1541, caused by this fix). With an empty or an old registry, a second absent keeper that came back first with an older edition gave neither that nor a removed name. The new test failed on the code before the fix, and passed four times with it. A rival view in the registry was not tried.
