# Bug 5353: a repair that a call waits for shares its links

**Open.** It is what is left of [bug 5104](5104-lookups-wait-for-a-whole-repair.md). The call waits, and does not fail.

**How it shows.** In that bug's scene a group needs 16 s, so the promise is 21 s. Five lookups at once took up to 35 s. All 160 names at once are in every group, and took up to 89 s.
In the simulator, one ticket among four hosts waits 219 s for a group that needs 96 s.

**Cause.** A newcomer prefers an awaited group only among those that have the same sources. It goes on pulling from other keepers, and other newcomers go on pulling from the same one.

**Not done.** Other repairs could pause. But then one crawling repair would leave other groups short of a copy, and a stopping node would take the pause for a lull and give up.

**The better way** is for a lookup not to wait at all. It waits only because the silent keeper may have obeyed an earlier owner's `Free`. That can't be so if the owner has not changed since that keeper's last inventory.
Nor can it if the log still has the same edition after the loader is listed, since nothing ends a published ticket before that. Both change a rule of safety, so the model checks must try them first.

**Test.** `nor_for_those_that_other_hosts_pull_from_the_same_keeper`, in `testing/sim/tests/busy_links.rs`.
