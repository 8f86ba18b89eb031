# Bug 5: a silent keeper that nobody was talking to went unnoticed

**How it showed.** A host that reached only the registry was never expelled or repaired, and `watch` never fired, unless somebody sent it a
message. With `--expel-after 600`, a frozen host was not replaced either, and two deaths 15 s apart lost saved values.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A node doubted only a peer that owed it an acknowledgement. The only other sign was the lease, which a stranded host still renews,
and which is judged in thirtieths of `--expel-after`.

**Fix.** Once a second, a node gives its fellow keepers and the next member by id something to acknowledge, unless they have that already (`probes.rs`).
One doubt then has everyone try, as before.

**Cost.** An idle cluster is no longer silent. Each node sends at most one frame of about 20 bytes a second to each of those peers, and acknowledges theirs.
A host that falls silent while idle is noticed up to a second later than a busy one.

**Test.** `a_stranded_member_is_expelled_although_nobody_has_anything_to_tell_it` and
`an_idle_cluster_replaces_a_silent_keeper_in_seconds_however_late_it_would_expel`, in `crates/protocol/tests/hosts`, fail without the fix. The simulator's `--steady`
no longer sends everyone a message to reveal a cut, a third of its trials have no load during the fault, and it catches the flaw `NoProbes`.

**Checks replaced.** `an_idle_cluster_sends_nothing` demanded the bug. Its successor decodes every frame of an idle link, and allows exactly one empty
probe a second and at most one acknowledgement. `a_batch_is_kept_until_it_is_acknowledged` and the simulator's `check_empty` and `acknowledgements_that_vanish_into_a_half_read_frame…` demanded empty links at one instant, when a probe
may now be under way. Each link must now be seen empty within the same time, which for `check_empty` is one second.

**Attacked.** A second reader stranded an idle host at each phase of the probes and rounds, in clusters of three and six. It was expelled after 30.2 s to 31.5 s, and
`a_stranded_member_is_expelled_with_a_second_to_spare` now holds it to 32 s. With real processes under load, in `moorings check`, its workers were stopped after 30.3 s. The replaced checks were read.
The idle link's is as strict as the fix allows. The three of empty links still fail for a frame that is never acknowledged.
