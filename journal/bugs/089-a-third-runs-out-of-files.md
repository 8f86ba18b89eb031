# Bug 89: a host that forwarded for others ran out of open files

**How it showed.** The one host between two racks of seven used all its 512 files. Calls timed out, and it lost its registry.

**Found by.** One of the reviews of f7ed91f.

**Cause.** It took two files for every connection between any two others, most of them idle in a pool, with no bound.

**Fix.** Once three quarters of its files are in use, each new connection closes the two that have been quiet for longest, links last. If none is quiet it is refused, and the log names `ulimit -n`. The ends dial again in either case. They also run a quarter as many pulls at once on a detour.

**Cost.** Two short pulls and four stripes at once between a pair on a detour, where there were eight and sixteen. A third that is short of files costs handshakes. The greeting has a new field.

**Test.** `test_a_third_keeps_open_files_for_itself`.

**Attacked.** A second reader left a third files for only about half of the nine links between two racks, and had all 18 directions send and fetch at once. All arrived within 3 s, and nobody was expelled. It was not tried with 60 hosts.

**Mended again.** The test failed once, with 140 of 160 files open. The third judged by the number of a new connection's descriptor, and a low one may only fill a gap, so after a burst it kept
up to 138 where the mark is 120. Once any number has passed the mark, it now counts its files, and closes as many connections as it takes. In 24 runs, six at a time, the most was 120. Each new connection then costs a listing of `/proc/self/fd`.
