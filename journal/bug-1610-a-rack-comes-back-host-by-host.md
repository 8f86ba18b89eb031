# Bug 1610: after a short outage of the larger rack, both copies were in the smaller one

**How it showed.** A rack of three hosts was paused for 8 s, and they woke a second apart. The rack of two died a second later, and 42 of 60 values were lost.

**Found by.** A tester of the third fix of [bug 912](bug-912-two-walled-hosts.md), which caused it.

**Cause.** An owner that heard few hosts had added a keeper in its own rack. Once one host of the other rack answered, it dropped the backup there, which was still unheard, and only then began to copy to that rack again.

**Fix.** An unheard member that is a group's only keeper in another rack keeps its place while a sound host of another rack could take it. The owner copies the group there first.

**Cost.** That group's ticket calls wait for the unheard keeper until then.

**Test.** `an_unheard_keeper_that_alone_is_in_another_rack_goes_only_once_that_has_a_copy` in `crates/protocol/src/keeper/repair.rs`.
