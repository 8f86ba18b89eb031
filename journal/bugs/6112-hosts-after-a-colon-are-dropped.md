# 6112: hosts after a colon are dropped

**Found by** a model that tried other systems' public bug reports on Moorings.

**How it showed.** `--host-list c1:c2:c3`, as LSF's `bjobs` shows hosts, and Torque's `c1:ppn=4+c2:ppn=4` gave a node only to `c1`.

**Cause.** All that followed a colon was taken for a count.

**Fix.** Only a count, an interface after a count, and `key=value` are passed over. Anything else is refused, with the word that could not be read. `c1:4:c2` still means a host with an interface, as in Intel's files.

**Test.** `test_what_is_no_host_is_refused_with_its_cause` in `tests/launching/test_host_lists.py`.
