# Bug 505: under `moorings run`, a host lacked the registry for seconds after a cut had healed

**How it showed.** All packets to the launcher were dropped for 15.5 s. Over 4 s after that had ended, a node still had no registry. Such a delay counts as silence, so it could expel a host whose cut was short enough to be survived.

**Found by.** The developer who mended [bug 461](461-a-cut-of-29-seconds-expels.md), by reading.

**Cause.** A supervisor gave each new connection 20 s, and Linux doubles the time between its tries, up to 8 s.

**Fix.** It dials afresh, and waits half a second, half a second and 2 s in turn (`run/supervisor.py`). At first every dial had half a second, and a tester found that a congested link was then never dialled again. A launcher that has answered still has as long as before.

**Cost.** The round trip between a host and the launcher must take under 2 s, as the registry's calls already need.

**Test.** `test_nodes_have_the_registry_soon_after_a_cut_that_dropped_packets`, in `tests/launching/test_run.py`, fails without the fix. So does `test_nodes_have_the_registry_again_though_each_dial_takes_a_second` with only its first form.

**Attacked.** A tester saw the test fail on the code before the fix. After cuts of 16, 26 and 40 s, a node had the registry again within 0.6 s. But the fix brought a hang: on a congested link with a round trip of 0.56 s, no supervisor ever reconnects after a cut of 5 s, and every call waits, where the job used to go on (bug 580).

**Attacked again.** A tester reran the script of bug 580 once. The link, with a round trip of 0.56 s, was dialled again after its cut, and the fetch worked. The change was otherwise only read.
