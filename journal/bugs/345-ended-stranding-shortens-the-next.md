# Bug 345: a stranding that had ended shortened the next

**How it showed.** Four real hosts were cut into a chain, so that no detour joined its ends. One end was stranded for 27 s, and then heard again for 10 s. After that, a cut of 8 s expelled it, and so did a few pauses of 2.5 s.
Its workers lost their handles. Without the first stranding it survived both. In seed 75 of `--aimed --tight --actions 1500`, the second that a newcomer took to start was added to a later cut, and its lease was revoked after 28.6 s.

**Found by.** The simulator, and a tester of the fix of [bug 59](059-stranded-worker-keeps-its-handles.md).

**Cause.** A node added up a peer's strandings for as long as it could not hear that peer itself, though others had heard it in between.

**Fix.** The count starts again when a member takes its doubt back, which only an acknowledgement makes it do. It also does when a member that answers has had no doubt for 5 s. While the registry or a majority is lacking, it only stands still, as before.

**Cost.** A host that some member hears now and then is not expelled, as the promise says. If a member is that slow to try a stranded host, the expulsion comes 30 s after it has.

**Test.** `a_stranding_that_has_ended_does_not_shorten_the_next`, `a_stranding_ends_while_a_member_that_never_doubted_the_host_hears_it` and `short_pauses_do_not_add_up_to_a_stranding`, in `crates/protocol/tests/hosts/membership.rs`, and that seed.
The oracle was right, and is as it was. It asks only that one member has been parted from the host for 29 s, so it would not have seen the chain.

**Attacked.** A tester reran the chain on real nodes. The host survived the cut of 8 s and the pauses, and was still expelled by a second cut of 36 s. That seed passes, as do 1,000 new ones of `--aimed --steady --actions 1500`.
Newcomers, and a loss of the registry during a stranding, were only read. Nothing was found.
