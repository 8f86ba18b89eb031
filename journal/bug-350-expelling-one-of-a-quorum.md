# Bug 350: expelling one of a quorum lets the rest undo what it knew

**How it showed.** One host of three was cut off, and the registry lost a `publish` on the other two. One of those was then expelled.
The first host gave the older edition, called a new name `NotFound`, left it out of `published`, and gave a live worker's name to another. With four hosts cut in two, expelling one did the same to `lookup`.

**Found by.** A tester of [bug 25](bug-025-short-rollback.md)'s quorum.

**Cause.** Two quorums overlap only if they are of the same members. The earlier members were counted only while a group was down, and a group is not down while one of its keepers is a member, however silent.

**Fix.** They are counted while any group has no keeper that is heard. Without a quorum of them, only what was published since the last expulsion is served.

**Still open.** Both cases take a rollback, a cut and the loss of a host.

- If that host is declared dead, it is no absent keeper, so the earlier members are forgotten at once. `published` then leaves out a name that the silent host keeps.
  Before the quorum it raised `Unavailable`, so this came with the fix of [bug 290](bug-290-two-silent-hosts-hold-up-names.md).
  A fix is left to try: remember the earlier members until every group has all its copies again. Sound checkpoints would then wait for a host that fell silent just after another had died.
- A worker's name counts as free by a quorum of the present members alone. Counting the earlier ones would stop every named `connect` after most hosts had lost power. Doing so only while a member is silent has not been tried.

**Cost.** With a keeper absent, a group unheard and no quorum of the earlier members, `published`, `NotFound` and a `lookup` of an edition from before the last expulsion raise `Unavailable`.

**Test.** `test_expelling_one_of_a_quorum_makes_no_name_unknown_or_older` in `tests/test_unnoticed_rollbacks.py`.
`test_the_death_of_one_of_a_quorum_makes_no_name_unknown` and `test_expelling_one_of_a_quorum_frees_no_workers_name` show what is open.

**Attacked.** A tester reran these three tests on real nodes, with the results that are expected, and otherwise only read the fix. It only adds refusals.
By reading, it counts from the last barrier, which a change of any group's owner moves too. So an edition from after the expulsion can also raise `Unavailable`, once an owner has changed since.
