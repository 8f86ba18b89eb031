# 5005: host files are misread in silence

**Found by** a model that tried the files that other batch systems write.

**How it showed.** LSF's `c1 0,1,2,3` gave the hosts `c1`, `0`, `1`, `2` and `3`. Two IPv6 addresses gave the one host `2001`. UTF-16 gave a traceback.

**Cause.** The reader removed what it knew to follow a host, and took all that was left for hosts. So each new form was misread until someone added it.

**Fix.** What is left must now look like a host's name or an IPv4 address, or the list is refused with that word. IPv6 and UTF-16 have messages of their own: the nodes of a job listen on IPv4 only, and no `mpirun` reads UTF-16 either.
The reader also knows LSF's affinities (a host, its cores, its sockets and a policy), Open MPI's rank files, PBS's `a/0*4+b/0` and Slurm's `a*4`. Names that differ only in case are one host.

**Checked** against Open MPI's and PRRTE's manuals, and the lines that LSF's users have posted in Open MPI's issues. The forms of PBS and Slurm are from memory, since a search of their manuals found no page with them.
Of 75 machine-made variants of four files, one was misread in a way that could be caught: a count of `4.0`. It is now refused.

**Left.** A title line such as `Ocean hosts` can't be told from two hosts, so `mpirun` reports that it can't reach them.

**Test.** `tests/launching/test_host_lists.py`.
