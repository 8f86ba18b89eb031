# Bug 109: handles still worked after a pause of 31.8 s

**How it showed.** Twelve workers were stopped for 30.2 s to 32.4 s. Some came back and fetched through their old handles.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A worker's heart beat twice a second and its node looked once a second. To spare every pause of 29 s, the limit was 30.5 s, and two looks could add 2 s to that.

**Fix.** Both happen eight times a second, and the limit is 29.75 s. So a worker is expelled between 29.6 s and 30 s after it stops.

A host that was paused with its workers also survived up to 33 s, since its peers time a pause by its lease, and so only to within a second or two. Its own clock times it well, but can't tell it from the
suspension of the whole job. Now both are used. Peers mark a lease as *missed* when it has stood still for 26.5 s. A node that wakes from a pause of 30 s and finds that mark ends its own membership, and any other renews over it (`pauses.rs`).
The lease that its workers had has run out by then, so no handle works in between.

**Given up.** A host that is cut off, and not paused, may still survive 30 to 33 s. A cut shows only in the requests that it fails. Say that a host renews at 0 s, fails at 1 s and from then
until 29.9 s, and gets through at 30.2 s. That is all that anyone sees of a cut from 0.95 s to 29.95 s, which must be survived, and of one from 0.05 s to 30.15 s, which must not. So the error stays on the side of the living host,
and peers expel a host that stays silent up to 3 s late.

A fix was written, and undone. A node pinged the registry between two renewals, so it knew to half a second when a cut began, and its etcd client already tries fresh connections.
After 30 s out of touch it wrote that its lease had lapsed, and its peers gave their word as in [bug 339](339-pause-just-after-an-outage.md). Where a request fails or succeeds at once, as in the protocol's tests and the simulator, that met both limits.
It was then tried on real nodes with etcd. In clusters of 13, on four busy cores, six hosts at a time had all their packets dropped:

| hosts expelled | by a cut of 28.95 s | by a cut of 30.1 s |
| --- | --- | --- |
| without that fix | 6 of 72 | 3 of 12 |
| with it | 18 of 72 | 18 of 18 |

So it ended three times as many hosts that should have survived, which is worse than ending one late. A host does not see when a cut heals, but only when its packets get through again.
Linux asks for a lost neighbour's address once a second, which alone is the whole gap between the two limits. That is why a cut of 29 s that drops packets can look like one of 30 s. The first row's 6 of 72 were [bug 461](461-a-cut-of-29-seconds-expels.md), which is mended.
`a_host_survives_no_cut_of_over_30_seconds`, in `crates/protocol/tests/hosts/membership.rs`, is expected to fail.

**Cost.** An idle worker wakes eight times a second and not twice, and an idle node eight times more. A pause of 29 s has 0.6 s to spare, where it had 1 s.
The registry has a new kind of lease, and one more write for a host that is silent for 26.5 s. A job that is suspended for over 30 s loses a host that stops or resumes more than 26.5 s apart from the rest, where that was 30.5 s.

**Test.** `a_worker_survives_a_pause_of_29_and_a_half_seconds_and_none_of_30`, in `crates/protocol/tests/hosts/membership.rs`, tries each phase of the beats and looks. It fails with the old limit.
`a_host_survives_no_pause_of_over_30_seconds` is beside it, and `test_a_host_that_is_stopped_alone_survives_no_pause_of_over_the_limit` has real processes. Both fail without the mark.

**Attacked.** A second reader stopped 30 workers for 29.0 s to 30.2 s, on four cores that had twelve busy loops and a test run besides. All up to 29.76 s survived, and all from 29.80 s were expelled.
The runs of `moorings check` with pauses of 29 s and 33 s, of workers and of hosts, were clean.

A tester paused some or all but one of 2, 3 and 5 real nodes for just over a limit of 6 s, in 30 rounds. Each ended its membership, and no value that was published or held elsewhere was lost.
In 15 suspensions of all, stopped up to half of the limit apart, none did. But one did wrongly if it had lost the registry before the suspension: [bug 300](300-suspension-after-a-cut.md).

A tester read the account of the attempt, and did not repeat it. The argument holds: the limits are 1 s apart, and a host can't see when a cut that drops packets has healed. The attempt is not in the history, so its figures can't be checked. What is left to try is a later verdict, such as after 31.5 s out of touch, which would shorten the 33 s but not meet 30 s.
