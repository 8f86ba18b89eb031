# Bug 3132: a host list with blanks keeps only its first host

**Found by.** A model that tested for bugs that are reported of other systems.

**How it shows.** `--host-list "a b c"` starts a node on `a` alone, and puts are confirmed with one copy. Nothing says that hosts were left out.

**Cause.** `python/moorings/run/host_lists.py` takes each entry's first word, as befits a host file's `a slots=4`, and the option is passed to it as one line.

**Fix.** Every word of an entry is a host, up to the first that is a count or a setting such as `slots=4`. The option's lines are read as a host file's are.

**Test.** `test_a_host_list_with_blanks_is_read_whole_or_refused`, in `tests/launching/test_settings.py`. It looks at what `mpirun` is asked to start.
