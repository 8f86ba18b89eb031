# 3565: a job's host hands nothing over

**Found by** a model that tested the operator's tools.

**How it showed.** Under `moorings run`, some hosts shut down, so that their nodes and supervisors get SIGTERM. They hand nothing over, and the job goes on without their last copies. Three of four hosts lost all 30 names. If only the nodes get the signal, none is lost.

**Cause.** The supervisor exits on SIGTERM, and on its way kills the node, which has just begun its handover: `node` in `python/moorings/run/supervisor.py`.

**Fix.** A supervisor that is told to stop passes that to its node, and waits until it has handed over, or the launcher says that the job is over. Under `--checkpoint` both block SIGTERM, so as to outlast the time limit. There the supervisor tells the launcher, which lets it go if its own host has had no such signal 10 s later.

**Test.** `test_a_jobs_host_hands_over_as_it_shuts_down` in `tests/leaving/test_stops.py`.
