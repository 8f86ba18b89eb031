# Bug 6045: full stores are not repaired, beside free memory

**Found by** a model that tested stores at their limits.

**How it showed.** Four full hosts of 64 MiB lost one, on a machine with gigabytes free. 19 to 29 of 126 values stayed without a backup, and a second death lost 11 to 20.

**Cause.** A repair could overdraw a store by a quarter, or by one group. The survivors of four hosts need a third, and those of three need a half.

**Fix.** It may go to twice the capacity, as far as the host and the job have the memory free. None of the 126 now stays short.

**A second mistake.** A fetch did not count a repair's overdraft, so a store that one large group had taken to twice its size could reach three times. The manual says 2.25, and a fetch now keeps to that.

**Cost.** After a death, small full clusters take more of the job's memory. A host that is overdrawn by a half can't fetch a value of over three quarters of its store until something is freed.

**What is left.** With the default `--memory`, a store still takes at most three quarters of what is available, and leaves a sixteenth of that for fetches. So three such hosts can replace one only if they are under 93% full.

**Not tried.** An overdraft in a real memory cgroup, beside a worker that grows. The only one at hand was not the project's to divide. The store measures what is free when it takes it, so a worker that grows later can still meet the job's limit.

**Test.** `full_stores_are_repaired_into_all_the_memory_that_is_free`, in `testing/sim/tests/layouts/main.rs`.
