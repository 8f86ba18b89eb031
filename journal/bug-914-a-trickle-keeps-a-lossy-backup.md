# Bug 914: a lossy backup that got a value now and then was not replaced

**How it showed.** One host of five lost 28% of the full packets that came to it. A sound host died, and repairs chose the lossy one. After 74 s over 110 of 180 values were still short of a backup, and a second death lost 60.

**Found by.** A tester of the fixes of [bug 747](bug-747-a-host-that-cannot-pull.md) and [bug 795](bug-795-a-lossy-backup-is-never-replaced.md).

**Cause.** There are two, and only this one is mended. Each lacked value that arrived began the 30 s of bug 795 anew.

**Fix.** They count from the first stalled repair until the backup has everything (`keeper/mod.rs`). As ever, it loses its place only to a newcomer that has everything. The wait of 30 s is what is left of bug 747.

**Cost.** A sound backup that still lacks values 30 s after a repair stalled may be replaced, which copies its group once more.

**Test.** `so_is_one_that_gets_a_value_now_and_then`, in `crates/protocol/tests/unreadable.rs`, fails without the fix.

**Still open.** The case that showed the bug still loses 60 of 180 values with that fix. No short value listed a backup in the first 50 s, so the lossy host seems to stay a newcomer, which the rule does not cover.
A newcomer takes the place only when each value has arrived or stalled, and gives way only if it is found slow. It has not been tried to recruit another in place of one that is not ready after a long time. That must not starve the repair of a large group.
`a_newcomer_whose_pulls_only_trickle_is_replaced`, in the same file, is expected to fail.

**Attacked.** A tester only read this fix and its test, and found no way for it to drop a copy: it changes only when a replacement begins. The case that showed the bug was not rerun, since its page says that it still fails.
