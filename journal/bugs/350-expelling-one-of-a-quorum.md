# Bug 350: expelling one of a quorum lets the rest undo what it knew

**How it showed.** One host of three was cut off, and the registry lost a `publish` on the other two. One of those was then expelled.
The first host gave the older edition, called a new name `NotFound`, left it out of `published`, and gave a live worker's name to another. With four hosts cut in two, expelling one did the same to `lookup`.

**Found by.** A tester of [bug 25](025-short-rollback.md)'s quorum.

**Cause.** Two quorums overlap only if they are of the same members. The earlier members were counted only while a group was down, and a group is not down while one of its keepers is a member, however silent.

**Fix.** They are counted while any group has no keeper that is heard. Without a quorum of them, only what was published since the last expulsion is served.

For a worker's name, a silent member must have renewed its lease since the last node went, which shows that the registry has lost none of its claims. If not, a quorum of the members from before that is needed (`hearings/departures.rs`).
That holds whether the node was expelled, declared dead or restarted. A restart also gave a name out twice.

The same now holds for published names, which a host that was declared dead or restarted had made unknown. And the earlier members are forgotten only once every member has renewed, or else the silent one could be expelled next.
Each member says whom it counts, for the sake of an asker that has joined since.

**Cost.** With a keeper absent, a group unheard and no quorum of the earlier members, `published`, `NotFound` and a `lookup` of an edition from before the last expulsion raise `Unavailable`.
While a member is silent that has not renewed since another node went, and the rest are no quorum of the earlier members, so does a named `connect` without `replace`, or a call to a name that nobody has.
One host of three that is silent while another restarts is enough, until it is back or expelled. So do `published`, `NotFound` and a `lookup` of an edition from before the last expulsion. An answer in a hearing has new fields.

**Test.** `test_expelling_one_of_a_quorum_makes_no_name_unknown_or_older` in `tests/test_unnoticed_rollbacks.py`.
`test_expelling_one_of_a_quorum_frees_no_workers_name` and `test_restarting_one_of_a_quorum_frees_no_workers_name` are there too, and `test_a_host_that_has_renewed_since_another_went_holds_up_no_workers_name` bounds their cost.
`test_restarting_one_of_a_quorum_makes_no_name_unknown` and the two that start with `test_the_death_of_one_of_a_quorum` fail without the rule for published names.

**Attacked.** A tester reran these three tests on real nodes, with the results that are expected, and otherwise only read the fix. It only adds refusals.
By reading, it counts from the last barrier, which a change of any group's owner moves too. So an edition from after the expulsion can also raise `Unavailable`, once an owner has changed since.
A later tester reran its six tests, and saw the three new ones for published names fail without the fix. The restart test is as strict in its helper, with the same faults and demands. After the death of one of a quorum a `lookup` of the older edition now waits, but an `unpublish` of it returns `True` and is undone by the restore, which is [bug 515](515-an-outvoted-unpublish-is-undone.md). With one of four hosts expelled and its group away, a restart of the first now holds up `published` on the new node too, as the cost says.
For workers' names, a tester reran the three tests, of which the two for the fault fail without the fix. On real nodes no name was given out twice in 8 connects after the one other host that knew was restarted once or twice, declared dead and replaced, or restarted without its file together with the asker. But a replaced worker's `publish` does not count the earlier members, which is bug 551.
