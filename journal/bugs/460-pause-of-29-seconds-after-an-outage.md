# Bug 460: a pause of 29 s that followed an outage of the registry expelled its host

**How it showed.** In a test of the protocol the registry was out for a few seconds. As that ended a host was paused for 29 s, and was expelled. It breaks promise P58.

**Found by.** The developer who mended [bug 339](339-pause-just-after-an-outage.md).

**Cause.** The time between two looks at a lease counted as silence for up to 3 s, even if the registry had failed between them, so that nobody could renew.

**Fix.** That time counts for nothing towards an expulsion (`silence.rs`). Counting less can only make an expulsion later, so no lease is cut short.

At first it counted for nothing at all. While the registry kept failing, a paused host's lease then never seemed to stand still, which can hold up a repair. In seed 162 of `--plots --actions 5000` that host was taken for stranded.
So the time still counts towards everything but an expulsion.

A tester of that fix then found two more:

- **540, which the fix caused.** Each failure put off the expulsion by 3 s, and the mark `Missed` with it. After three outages, a host that was paused for 35 s kept its handles.
  Now the mark, and the verdict on a lapse, go by all of the silence, as they used to. And an outage is excused only until a host has been silent for 2 s of sound time, in which it would have renewed.
- **541, which it left.** A registry that hung for 1.9 s failed no request, so that time was blamed in full, and a pause of 28.9 s after it expelled its host.

For 541, a look that comes late in the first 2 s of a silence counts only up to those 2 s, or for 1.25 s if that is more. Looks that come on time count as before.
An earlier try counted each such look for 1.25 s, which put off every expulsion in the model by one of its ticks, and failed `membership_and_silence`. This rule does not, and passes that check.

The test of 540 met one more case: after four outages of 3.2 s, a pause of 30 s was survived. So was one with a single outage that was long, or late in it. The time between two looks counted for 3 s at most, and a failure set the count back to 20.5 s, so the lease was not marked in time.
The mark now also goes by how long the watcher has run without seeing a renewal, failed requests included. It must have seen 2 s of sound silence, so that hosts don't all mark each other after an outage.
An earlier mark is safe: it ends only a host whose own clock shows a pause of 30 s, and says no more than that a peer ran meanwhile. Nobody can write a mark during an outage, so one that lasts until 2 or 3 s before the pause ends still spares the host.
A last renewal that is first read after the outage sets that wait back, which is [bug 863](863-a-pause-that-begins-with-a-long-outage.md).

**Cost.** A silent host is expelled later by up to 3 s for each failure of the registry that comes before 2 s of sound time have passed. It is expelled up to 1.75 s later if the registry hangs then. Its lease is marked as early as it used to be, or earlier.

**Test.** `a_pause_of_29_seconds_is_survived_though_it_follows_an_outage`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix.
So do that seed and `a_registry_that_fails_between_all_looks_hides_no_silence_and_expels_nobody`, in `silence.rs`, with only the first form of it.
For 540, `a_host_survives_no_pause_of_30_seconds_that_begins_with_outages` and `only_the_first_outages_of_a_silence_put_off_an_expulsion` fail without its fix. For 541, `a_pause_of_29_seconds_is_survived_though_it_follows_a_hang` does.
So do `a_host_survives_no_pause_of_30_seconds_that_begins_with_four_outages` and `a_host_survives_no_pause_of_30_seconds_wherever_in_it_an_outage_falls`, without the rule for the mark.

**Attacked.** A tester found that hosts now survive a pause of 29 s after an outage of 6 s, on real nodes with etcd. But the fix brought a worse fault. Each failure of the registry delays the expulsion, and the mark on the lease, by about 3 s. After three outages of 3.2 s, six hosts of six kept their handles through a pause of 35 s, and after five a silent host was expelled at 52 s, where it had been 35 s (bug 540). And a registry that hangs for 1.9 s, and so fails no request, still gets a host expelled for a pause of 28.9 s (bug 541).

**Attacked again.** A tester reran the script of bug 540 once, on the code as it stands. After brief outages of etcd and a pause of 35 s, no handle of the two paused hosts worked. The change was otherwise only read.

**Attacked again.** A tester of the last fix reran the cases of bugs 540 and 541 on real nodes with etcd, and both held; the three tests fail with the fix taken out. Eight hosts of eight survived 28.9 s with an outage in it, six of six were expelled for 30.1 s with an outage in the middle or late, and a job that was suspended after an outage of 27 s and woke in two steps lost nobody, twice. But if an outage of 24 s begins before the peers have read a host's last renewal, that host survives a pause of 45 s, three times of three (bug 863). Two hosts also survived 30.1 s of which only the last 2.1 s were sound.
