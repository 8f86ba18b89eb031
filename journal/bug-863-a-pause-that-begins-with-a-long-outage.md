# Bug 863: a host survived a pause of 45 s that began with a long outage

**How it showed.** A host renewed its lease and was paused, and etcd stopped for 24 s before its peers had read that renewal. After 45 s the host kept its handles, three times of three.

**Found by.** A tester of the last fix of [bug 460](bug-460-pause-of-29-seconds-after-an-outage.md).

**Cause.** The first look after the outage found that the count had moved, and took the renewal for a new one.

**Fix.** A count that has moved across a failure of the registry may be as old as the look before. So the wait that leads to the mark starts from there (`silence.rs`). The mark still needs 2 s of sound silence, and ends only a host whose own clock shows a pause of 30 s.

**Cost.** A host that falls silent within a second of the end of a long outage may be marked early. If the whole job is suspended for 30 s just then, and wakes in two steps, the later hosts are expelled.

**Test.** `a_host_survives_no_pause_of_30_seconds_whose_last_renewal_is_read_after_an_outage`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix.
