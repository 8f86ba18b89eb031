# Bug 25: a rollback of under a second undid a publish, and nobody noticed

**How it showed.** etcd lost its last few writes. No node stalled, and a name that had been confirmed was `NotFound`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Only the view and the leases showed that the registry had gone back, and a lease moves once a second. When a publish was made to renew its lease, only its own node knew of that.

**Fix.** Two rules, both by a **hearing** (`daemon/src/hearings`), in which a node puts a question to every member over the links.

- Before a `publish`, `unpublish` or named `connect` returns, its node renews its lease, and tells the members the count. A `publish` or `unpublish` waits until a **quorum** knows: most of the members, or the half with the address that sorts first. A registry that loses the change then stalls them too.
- Before a call first reads a record, its node asks which confirmed editions of the name the members keep. The record must account for them all, and the registry for every lease that they have been told of.
  Nothing is answered until a quorum has been heard. Any two quorums overlap, so somebody who is heard knows of each confirmed change. A node whose process has ended knows nothing.

The first fix let a change through once all that answered knew, and served a known name whoever was heard. With four hosts cut in two, a tester got the older edition.

Two things could still fake a quorum on an old registry. New hosts may join, so a node has no vote beside one that has been silent since before it joined. And the rest may expel those who know, whose groups then have no keeper that is heard.
So while any group has none, a quorum is also needed of those who were members when no keeper was last absent. Without it, only what was published since is served. [Bug 350](350-expelling-one-of-a-quorum.md) has the gaps in that.

A publish over a lost record waits too, since a restore would take the lost edition for the newer. The wait of 1 to 8 s after each failure of etcd is gone.

**Given up.** Two hosts are cut apart, the registry loses a change that the first made, and the second expels it. With `--copies 1` the second serves its older edition. With two copies it lists a name that was unpublished.
In another history the first lost power before any change, and the registry is sound. The second sees the same in both, and must then go on, or no cluster of two could outlive a host without `expel --dead`.
`test_the_second_of_two_hosts_undoes_no_change_that_the_first_made` in `tests/test_unnoticed_rollbacks.py` shows both.

**Cost.** A `lookup` and `published` take one round trip to every member, and a change two, with a round of membership: two reads and a write. Each reads the leases once more. With two members silent, each hearing waits up to about 2 s,
until they are known to be. Without a quorum, every call about a published name waits or raises `Unavailable`: on the smaller side of a cut, or on the second of two hosts until the first is expelled.
If expulsions have left no quorum of the earlier members, and a group has no keeper that is heard, `published`, `NotFound` and a `lookup` of an edition from before then wait until those hosts are back or known to be dead. An answer in a hearing now carries the leases.
Links have a new message, and the call for a lookup a new field.

**Test.** In `tests/test_old_registry.py`, those that start with `test_losing`, `test_a_name_that_only_its_keepers_know_of_is_not_published_over` and `test_a_lookup_that_waits_out_a_power_cut_of_etcd_gets_no_wrong_answer`.
`test_new_hosts_do_not_outvote_one_that_knows_better` is there too. `test_a_lookup_gives_no_older_edition_while_half_of_the_hosts_are_cut_off` in `tests/test_unnoticed_rollbacks.py` has the cut, with the tie going either way, and the expulsion.
`test_one_silent_host_holds_up_no_answer_about_a_name` and `test_the_second_of_two_hosts_goes_on_once_the_first_is_expelled` bound the cost. Neither the simulator nor the model has hearings.

**Attacked.** A second reader read the fix, and ran its tests under load.
A tester ran about 12,000 calls about names on two to four real nodes, with one host paused until it was expelled, one killed, or all restarted in turn. No answer was wrong. On three or four hosts no call about a published name failed, or took over 2.4 s.
Two runs of `moorings check --published` of 180 s, with kills, cuts, pauses and a registry outage, held.
The tester showed the older edition, and [bug 290](290-two-silent-hosts-hold-up-names.md). The quorum came after that. By reading, a late word of an earlier renewal could replace that of a later one. The tester mended that, and `a_late_word_of_an_earlier_renewal_does_not_undo_a_later_one` tests it.
A third tester attacked the quorum on real nodes, and found [bug 350](350-expelling-one-of-a-quorum.md), the list on two hosts, and the restart in bug 290. With bug 350's mend, about 6,000 calls on three nodes had no error or wrong answer,
with the first host paused until it was expelled, or each drained and restarted in turn. On sixty nodes, with three silent or one dead, each kind of call took 2.3 s at most. Before the mend, names went on after one or two of two to four hosts were killed or drained, with one copy or two.
