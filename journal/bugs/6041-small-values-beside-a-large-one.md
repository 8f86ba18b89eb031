# Bug 6041: small values get no backup, because a large one is in their group

**Found by** a model that tested stores at their limits.

**How it showed.** Two hosts had 1 GiB and two had 256 MiB. One large host died. A value of 300 MB fitted nowhere, and nor did the values of 1 MB in its group, beside hosts that were 97% empty. A second death 25 s later lost four of twelve.

**Cause.** A newcomer called the whole group too large for it, and a full newcomer was never promoted.

**Fix.** Once a group fits nowhere, its newcomer says that it lacks any value that is larger than its store, as it would of one that no disk can give. It says that it is full only when it has the rest. The owner then adds it as an extra keeper, which replaces nobody.
Such a keeper does not count as whole, so the owner goes on looking, and may still have a larger host overdraw. An open ticket for the large value is refused with `StoreFull`, as before.

**Not built.** A group of its own for each large value. A put would then wait for the log, a host has only 64 spare groups, and any two that shared one would bring the bug back.

**What is left.** A value that would fit in a store, but for which the job has no memory free, still holds up its group. That is [bug 3981](3981-longer-rearrangements.md).

**Cost.** Each further small host that is tried copies the small values too, for nothing.

**Test.** `tests/keeping/test_large_values.py`.
