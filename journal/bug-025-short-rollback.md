# Bug 25: a rollback of under a second undid a publish, and nobody noticed

**How it showed.** etcd lost its last few writes. No node stalled, and a name that had been confirmed was `NotFound`.

**Cause.** Only the view and the leases showed that the registry had gone back, and a lease moves once a second. When a publish was made to renew its lease, only its own node knew of that.

**Fix.** Two rules, both by a **hearing** (`daemon/src/hearings`), in which a node puts a question to every member over the links.

- Before a `publish`, `unpublish` or named `connect` returns, its node renews its lease, and tells the members the count. It waits for a majority, or for all that answer. A registry that loses the change then stalls them too.
- Before a call first reads a record, its node asks which confirmed editions of the name the members keep. The record must account for them all. The name counts as unknown only if no running node could know
  better: at most one member is silent, and every group has a keeper that was heard. A node whose process has ended knows nothing.

A publish over a lost record waits too, since a restore would take the lost edition for the newer. The wait of 1 to 8 s after each failure of etcd is gone.

**Still open.** If the registry loses an edition, and every node that kept it or heard of it is silent or dead, a lookup gives the one before it, provided that its keepers answer and it is not yet freed.
That takes a rollback and the loss of a majority, or of all that answered the publisher. `test_a_lookup_gives_no_older_edition_while_half_of_the_hosts_are_cut_off` in `tests/test_unnoticed_rollbacks.py` shows it, with four hosts that are cut in two.
A fix is left to try: confirm a change only once half of the members have been told, and serve a name only once most have been heard. Calls about names would then stop on the smaller side of a cut.

**Cost.** A `lookup` and `published` take one round trip to every member, and a change two, with a round of membership: two reads and a write. Each reads the leases once more. With two members silent, each hearing waits up to about 2 s,
until they are known to be. `NotFound`, `published` and an `unpublish` of an unknown name raise `Unavailable` while two members are silent, or all keepers of any group are silent or absent, until they are back or known to be dead.
Those waits are [bug 290](bug-290-two-silent-hosts-hold-up-names.md).
Links have a new message, and the call for a lookup a new field.

**Test.** In `tests/test_old_registry.py`, those that start with `test_losing`, `test_a_name_that_only_its_keepers_know_of_is_not_published_over` and `test_a_lookup_that_waits_out_a_power_cut_of_etcd_gets_no_wrong_answer`.
`test_one_silent_host_holds_up_no_answer_about_a_name` bounds the cost. Neither the simulator nor the model has hearings.

**Attacked.** A second reader read the fix, and ran its tests under load.
A tester ran about 12,000 calls about names on two to four real nodes, with one host paused until it was expelled, one killed, or all restarted in turn. No answer was wrong. On three or four hosts no call about a published name failed, or took over 2.4 s.
Two runs of `moorings check --published` of 180 s, with kills, cuts, pauses and a registry outage, held.
The tester showed what is still open, and bug 290. By reading, a late word of an earlier renewal could replace that of a later one. The tester mended that, and `a_late_word_of_an_earlier_renewal_does_not_undo_a_later_one` tests it.
