# Bug 309: a restore of a sound registry without a successor's host gave the name back to the old worker

**How it showed.** A worker was replaced while its host was cut off, and the successor's node died. After `restore --without` that host, the old worker could publish again, though the registry had lost nothing.

**Found by.** A tester of the fixes to `moorings restore`.

**Cause.** Since [bug 253](253-left-out-host-keeps-a-name.md), a worker of a host that is left out counts as gone. Its record was taken for an old one, and no member that answered had heard of the take-over.

**Fix.** A sound registry has lost no claim, so a restore leaves the name with whoever has it there. If the registry is not sound, see what [bug 240](240-restore-after-a-pause-unfences-a-worker.md) gave up.

**Cost.** None.

**Test.** `test_a_restore_without_a_successors_host_believes_a_sound_registry` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes. If the successor had closed before its node died, the old worker still got its name back: [bug 335](335-restore-without-a-successor-that-left.md).
