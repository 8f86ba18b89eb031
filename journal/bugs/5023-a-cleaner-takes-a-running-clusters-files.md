# 5023: a cleaner of /tmp takes a running cluster's files

**Found by** a model that ran `systemd-tmpfiles` with a short age, as many hosts do with one of ten days.

**How it showed.** The sockets stayed, but the secret and the nodes' notes went. So no node could be restarted, and now no arbiter could be replaced.

**Fix.** That cleaner passes over a folder that has a `flock`. Each node holds a shared one on its socket's folder, which covers all three launchers in one place. It leaves a sticky folder such as `/tmp` itself alone.

**Left.** `tmpwatch`, and `find` in a cron job, heed no lock. A successor then fails to start for want of the secret, and says so in its log.

**Test.** `tests/membership/test_founding.py` looks for the lock. The scene with `systemd-tmpfiles` itself was run once outside the suite, and passes.
