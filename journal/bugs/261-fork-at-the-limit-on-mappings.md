# Bug 261: a fork at the limit on mappings aborted its parent

**How it showed.** A worker with 20,000 arrays had as many mappings as `vm.max_map_count` allows. `os.fork` ended it with "memory allocation failed". One with no arrays did the same if its heap was full.

**Found by.** A reader saw it once. Filling the process with mappings shows it every time.

**Cause.** At that limit the heap can't grow. The handler that runs before a fork lists the child's arrays, and Rust aborts if an allocation fails.

**Fix.** The process keeps eight spare mappings, and gives them up for each fork (`Headroom` in `shm/mapping.rs`). The marks and locks that a fork makes never take those places. Without room
for them the child shares its parent's, as it already did for want of a descriptor.

**Cost.** Eight mappings, and up to about 50 system calls in a fork. Other calls still abort if the process has no memory to allocate, and so can a fork if another thread takes the places first.

**Test.** `test_a_fork_at_the_limit_on_mappings_harms_neither_side` in `tests/processes/test_inherited_arrays.py`. It also checks the child's array after its parent has let go.

**Attacked.** A tester ran that test with nine other numbers of spare mappings, from 2 to 18, and both sides were right. Without the fix only its case with none fails. The order of the locks was only read.
