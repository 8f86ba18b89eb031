# Bug 7: a cut-off host offered `expel --dead` for healthy hosts, and did not refuse it

**How it showed.** One host of three lost its peers, and kept the registry. `moorings status` there printed commands to declare the other two dead. They succeeded, and saved values were lost.

**Found by.** One of the reviews of f7ed91f.

**Cause.** "It answers" meant only that it answered this host. And an absent keeper was never asked at all, because questions go only to members.

**Fix.** A death needs a lease that has stood still for 2 s, no answer on the link, and a host that hears at least half of the others that renew.
An absent keeper's address is dialled, and must give no answer for 2 s. Leases are renewed at least once a second whatever `--expel-after` is, so that this takes seconds.
Where most hosts are silent, `status` offers no `--dead`, and says that the fault may be this host's.

An absent keeper that reaches neither its peers nor the registry can't be told from a dead one. That is what the operator's word is for.

**Cost.** `expel --dead` can take about 2 s longer, and a refusal up to 8 s. With `--expel-after` above 30 s, the registry has the load that it has at 30 s.

**Test.** `test_a_host_that_is_cut_off_neither_offers_nor_agrees_to_call_the_others_dead` and `test_an_absent_host_that_answers_cannot_be_called_dead` fail without the fix.
`crates/protocol/tests/hosts/deaths.rs` has each objection.

**Attacked.** A second reader broke it by waiting. Once a host that reaches only the registry had been expelled, it had no lease, so `expel --dead` was not refused, and what only it kept was lost.
Such a host now counts on in its revoked lease, at one write a second, and must be stopped before it can be called dead. `an_expelled_host_that_reaches_only_the_registry_is_not_dead_until_it_stops`
fails without that. The refusal was also seen with real processes behind a firewall.
