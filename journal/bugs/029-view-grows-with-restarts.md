# Bug 29: the view outgrew etcd after many restarts

**How it showed.** After many restarts of a whole cluster on one etcd, etcd refused each change of view, and no node could join.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The view listed every group that had ever been lost, one by one.

**Fix.** It keeps runs of ids (`group_set.rs`), of two or three bytes each. Of the gaps between them that hold only retired groups, it keeps the latest 64, and fills the rest. So there is a run for each of those, and at most one more for each group in use.

**Cost.** The view has a new format. A ticket that has ended, and whose values were in a group that was retired that long ago, gives `ValueLost` in place of `HandleExpired`, at its load or its fetch. `moorings why` calls such a value lost.
No view of a bounded size can tell the two apart for ever.

**Test.** `restarting_every_host_adds_little_to_the_view`, `restarting_every_host_again_and_again_adds_nothing_in_the_end` and `a_group_in_use_is_not_called_lost_however_many_are_lost_around_it` in `crates/protocol/tests/views.rs`.

**Attacked.** A second reader read the first fix. A tester reran the first case on real nodes, 24 restarts, and read the filling of gaps and the ticket calls and restore that use the list. Nothing was found. No real cluster was taken past 64 gaps.
