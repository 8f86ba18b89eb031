# Bug 109: handles still worked after a pause of 31.8 s

**How it showed.** Twelve workers were stopped for 30.2 s to 32.4 s. Some came back and fetched through their old handles.

**Cause.** A worker's heart beat twice a second and its node looked once a second. To spare every pause of 29 s, the limit was 30.5 s, and two looks could add 2 s to that.

**Fix.** Both happen eight times a second, and the limit is 29.75 s. So a worker is expelled between 29.6 s and 30 s after it stops.

**Still open.** A host that is silent together with its workers is still expelled between 30 s and 33 s. Its line depends on leases, each of which costs a write to the registry, and to put
it between 29 s and 30 s would take about four times as many. That was not tried. Nor can the host expel itself when it wakes, since its clock can't tell a pause from the suspension of a whole job.
`a_host_survives_no_pause_of_over_30_seconds`, in `crates/protocol/tests/hosts/membership.rs`, is expected to fail.

**Cost.** An idle worker wakes eight times a second and not twice, and an idle node eight times more. A pause of 29 s has 0.6 s to spare, where it had 1 s.

**Test.** `a_worker_survives_a_pause_of_29_and_a_half_seconds_and_none_of_30`, in `crates/protocol/tests/hosts/membership.rs`, tries each phase of the beats and looks. It fails with the old limit.

**Attacked.** A second reader stopped 30 workers for 29.0 s to 30.2 s, on four cores that had twelve busy loops and a test run besides. All up to 29.76 s survived, and all from 29.80 s were expelled.
The runs of `moorings check` with pauses of 29 s and 33 s, of workers and of hosts, were clean.
