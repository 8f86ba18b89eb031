# Bug 1150: a restore shut out a keeper that joined again while it was cut off

**How it showed.** A checkpoint's only keeper was cut off and expelled. The members then lost the registry, so it joined again without having reached them. The registry was emptied and restored, and the members wrote another view.
When the cut healed, the keeper's view conflicted with theirs. It stayed absent, and no restore brought it back.

**Found by.** The developer who looked into [bug 1045](1045-a-restore-shuts-out-returned-keepers.md), whose tester had foreseen it. It is what is left of that bug.

**Cause.** No member has heard of the join, so the restore can't tell this keeper from one that has stayed away. And a node whose view is of another history could not give that up and keep its store.

**Fix.** The keeper **retreats** (`retreat.rs`). It remembers the last view of its former membership, and what its store had then. If the registry shows another history that names it by its former id or not at all, it consults every other host that its own view or that one names ([bug 1540](1540-a-keeper-retreats-onto-a-rival.md)).
Once each has a view of that history, no restore can bring the keeper's own back. It then expels its workers, drops the groups of the lost views, and joins again from the view that it remembers. That needs no second restore.
Its serial numbers start elsewhere, since it may be given the same ids again. If it had expelled the members and freed what they held, those values come back as unreadable, and raise `ValueLost` unless another keeper has them.

A restore that waited for absent keepers would not do. It is promised to work while they are away, and it can't tell this one from those.

**Cost.** The keeper's workers are expelled a second time. An expelled host keeps a list of its values and tickets until another member has heard of its return. No format has changed.

**Given up.** The keeper does not retreat if that would undo something that it confirmed in the lost views: a new open ticket, a change to a published name, or a group that it handed on. Nor does it if it has a ticket in a group that the members have taken for lost. It stays stalled with all that it has.
Neither side can tell the other from dead hosts, and each is promised to go on, so both can confirm changes to one name, or tickets in two groups of one id. No view can follow from both. That is an argument: no merging of histories was written.
The operator has to choose.
Nor does it retreat if a host that it knew has ended, or if another keeper joined with it. The first version of the fix did both, by asking only the members of the registry's view, and that [lost data](1540-a-keeper-retreats-onto-a-rival.md).
Not tried: keepers that agree to retreat together, and excusing a host whose process is known to have ended.

**Test.** `test_nor_one_that_was_cut_off_as_it_joined` and the two that pass after it, in `tests/test_lost_joins.py`, fail without the fix. `crates/protocol/tests/hosts/retreats.rs` shows when a keeper retreats and when it must not.
Its `a_keeper_comes_back_though_it_has_made_a_ticket_in_the_lost_views` and `so_do_two_that_joined_together` are expected to fail, as is `test_so_do_two_come_back_whose_workers_have_saved_values_since`.

**Attacked.** A tester found that a keeper could retreat from a history that most members shared onto one cut-off host's rival, which lost a held value and a checkpoint (bug 1540, caused by this fix). Retreats with more values than fit in memory, with node ids given out again, with a paused second keeper, and after a name was published and removed in the lost views gave no wrong answer. The three new process tests failed on the code before the fix, and passed four times with it. Drains, and a retreat under continuous load, were not tried.
