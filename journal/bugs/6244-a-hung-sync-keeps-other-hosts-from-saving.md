# 6244: a hung sync keeps other hosts from saving the job

**Found by** a model that tested the operator's tools.

**How it showed.** The launcher's host lost its file server during the last save, so an `fsync` hung. No other host got its turn for 30 minutes, although the guide says 90 s.

**Cause.** Since bug 3321, a sync counts as progress for that long, because on a busy disk one can take minutes.

**Fix.** If another host could try, the first try gives up when one of its own syncs has taken 90 s. So does an early save. Later tries are as patient as before, so a disk that is only slow still gets its save.

**Cost.** On a disk where the manifest's sync takes over 90 s, the first try is wasted. If the second host's disk hangs too, that try still waits for 30 minutes.

**Test.** `test_a_first_try_gives_up_on_a_sync_that_hangs` in `tests/saves/test_disks.py`. It gives the limit itself, so that it need not take 90 s.

**Left.** `test_a_third_host_gets_its_turn_though_the_syncs_of_two_hang`, beside it, is expected to fail. It passes if every host but the last is impatient. That was not kept, since a disk that is only slow would then waste 90 s on each of the job's hosts.
