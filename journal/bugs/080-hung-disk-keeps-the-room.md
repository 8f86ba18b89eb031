# Bug 80: on a full host, a hung disk blocked the fetch from the healthy keeper

**How it showed.** A fetch of the host's own spilled value raised `Unavailable` after 47 s, with the other keeper idle and well.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The read from the disk had taken the last room for fetches. The pull that should race it needed as much again.

**Fix.** When there is room for only one, they take turns. A late read that has been quiet for a second gives its room to the pull, and a pull that is quiet as long gives it back. That time doubles with each round, so that a slow source gets to finish.
A whole value that comes from the other keeper becomes this host's copy in memory, so other fetches of it need no room of their own.

**Cost.** Whichever gives up its turn loses what it had read.

**Test.** `test_a_fetch_on_a_full_host_whose_disk_hangs_comes_from_the_other_keeper`, and `test_a_full_host_goes_back_to_its_disk_if_the_other_keeper_is_no_better`.

**Attacked.** A second reader only read the fix, and reran its script and its tests, the tests under load. The check of every promise passed with its faulty disks.
