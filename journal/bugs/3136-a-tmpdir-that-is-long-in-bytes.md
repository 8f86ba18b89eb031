# Bug 3136: a TMPDIR with a Cyrillic name stops `LocalCluster`

**Found by.** A model that tested for bugs that are reported of other systems.

**How it shows.** The arbiter can't listen at its socket: "File name too long". An ASCII name of as many bytes is passed over, as it should be.

**Cause.** `python/moorings/_local_node.py` compares the path's length in characters with a limit in bytes.

**Fix.** It counts bytes.

**Test.** `test_a_cluster_starts_though_tmpdir_is_long_only_in_bytes`, in `tests/launching/test_settings.py`.
