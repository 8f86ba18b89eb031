# 6182: a host under two names stops the job

**Found by** a model that tested the last release.

**How it showed.** A host file had `localhost` and the host's own name. Two nodes were started there, and the job failed with advice about `--directory`.

**Cause.** Names were compared only by their letters.

**Fix.** This host's names count once, and so do a short and a long name that have one address. Other aliases would take a look-up of every host, so for those the message now names this cause.

**Test.** `test_a_list_gives_each_host_once` and `test_a_hosts_short_and_long_names_count_once` in `tests/launching/test_host_lists.py`.
