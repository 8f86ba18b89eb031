# Bug 6341: shedding still stops a late consumer, in a job with no memory to spare

**Found by** the model that fixed [bug 6169](6169-shedding-wedges-a-late-consumer.md), in the simulator.

**How it shows.** A producer fills seven eighths of every store. Its consumer's put of a third of a store then raises `StoreFull` for good, if the job has no memory free beyond its stores.

**Cause.** The fix of bug 6169 is an overdraft, which takes only memory that is free.

**Open.** A taker could refuse to go over a half unless it has the memory for that overdraft. The protocol is not yet told of free memory, and this was not tried.

**Test.** `a_late_consumer_has_room_in_a_job_with_no_memory_to_spare`, in `testing/sim/tests/layouts/filling.rs`, is expected to fail.
