# Bug 59: an expelled, stranded worker's handles worked for 29 s more

**How it showed.** A host reached only the registry, and lost that too within a second of its expulsion. Its worker went on fetching and handing on a value, long after `watch` had said that it was gone.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Its peers expelled it while its lease was good, and relied on its reading the view.

**Fix.** They now revoke its lease, so that it can't renew. When the host reads that, it stops its workers and only then writes the view that expels it. If it never does, it is expelled when its lease has run out.
An operator's `expel` still does not wait, as its page says.

A stranded host that then lost the registry was judged by its lease alone, so if all healed within 30 s of that it was never expelled, after up to 60 s of silence. Once it has been seen to renew for 4 s
while stranded, its lease is now revoked at 30 s all the same. Those 4 s must be part of the present stranding. At first an earlier one counted too, if one member's link stayed cut,
so that a later pause of 17 s could end the host. The simulator found that, and `a_pause_does_not_finish_a_stranding_that_had_ended` shows it.
[Bug 345](345-ended-stranding-shortens-the-next.md) is the rest of that mistake.

**Cost.** The registry has a new kind of lease. A stranded host is expelled up to a second later, or up to 30 s later if it loses the registry just then.

**Test.** `a_stranded_member_is_expelled_only_when_it_has_stopped_answering_its_workers`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix, and so does `a_stranded_member_is_not_saved_by_losing_the_registry_too`.
The simulator no longer excuses the expulsion of a stranded node that may still answer, and catches the flaw `ExpelUnderLease`.

**Given up.** A stranded host that loses the registry too, before it has read that its lease is revoked, is expelled 30 s after its last renewal, so up to 60 s after it was stranded. Its handles never work after its
expulsion, but that comes late. Take a host that is stranded at 0 s. In one history it alone loses the registry at 28 s, and in another the registry goes down for all at 28 s. It sees the same in both, whatever its peers
wrote before. In the second, nobody may be expelled and its fetches must go on until 58 s (P78). So they go on in the first too, and an expulsion at 30 s would be this very bug: handles that work after `watch` has said that their worker is gone.
A shorter lease for a stranded host would only trade this lateness for a break of P78.
The lapsed lease of [bug 339](339-pause-just-after-an-outage.md) does not help. A host writes it once it has the registry again and its lease has run out, and this one has neither.
`a_stranded_member_that_then_loses_the_registry_is_expelled_on_time`, in `crates/protocol/tests/hosts/membership.rs`, is expected to fail. `a_stranded_member_keeps_its_lease_through_an_outage_of_the_registry` is the second history.

**Attacked.** A second reader ran the `stranded` episode of `moorings check`, and fresh seeds with `--steady`. No handle worked after an expulsion. The oracle is stricter than it was.
It was too strict in seed 4102 of `--steady --ambush --plots --losses --actions 1000`. Two members of three had not heard the third for 30 s, and their revocation landed 47 ms after a fourth had joined.
The oracle counted the majority in the later view. The host was rightly expelled, so no promise is broken.

**Checks replaced.** A third reader agreed: a lease is swapped by itself, so a join can always overtake a revocation, and the outcome is that of the other order. The oracle now leaves out of the count just those members
that joined after the revoker's last read. The simulated registry knows which, so no node's word is taken. A node that has read of a newcomer must still count it, and the rest of the check is the same.

A fourth reader read that change, and agrees. A member that joins after the read cannot be known to the swap, and newcomers leave both sides of the count. The new excuse for a minority ([bug 108](108-most-hosts-dead.md))
implies the old one, so it is stricter.

A tester stranded a real node behind proxies, and took its registry away after 8 s or 20 s. When all healed at 33 s it had been expelled, which it had not been without the fix. When all healed at 28.5 s it survived,
whether it had lost the registry or been paused meanwhile. The tester read the argument for giving up, and sees no fix left to try.

Another tester attacked the rule that the 4 s must be unbroken. It holds, but an earlier stranding still counted towards the 30 s, on real nodes too. That is bug 345.
