# 6127: a host that falls silent holds up the last save

**Found by** a model that used Moorings as an ocean group would, with Veros under a real Slurm.

**How it showed.** One of three hosts fell silent while it wrote its share. The others finished theirs, and waited for 30 s, which is all that Slurm leaves.

**Cause.** A share moved only once its scribe was expelled, or had got nowhere for 30 s.

**Fix.** While it hears nothing, a save asks its own node twice a second which hosts are silent, and moves their shares. It does not wait for their greetings either. The script's job is now saved 3 s after its SIGTERM. A load still waits, since it may need every store.

**Cost.** A host that is paused for a few seconds takes no more part in that save. A worker can ask its node one more thing, so the version of what they say changes.

**Test.** `test_a_share_moves_as_soon_as_its_host_is_silent` in `tests/launching/test_cancelled_jobs.py`.
