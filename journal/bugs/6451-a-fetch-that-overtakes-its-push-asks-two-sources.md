# Bug 6451: a fetch that overtakes its push asks two sources

**Found by.** A model that traced ranks that step together, on ac44cf98.

**How it shows.** Only as time. One put in ten of a step in which all ranks exchange paid for a new handshake.

**Cause.** A push pulls from the sender alone. When the consumer fetched before the first reply had come, the pull was given the backup as a second source, and `Race::set_sources` asked that at once. Both sent the value, and the loser's connection was closed in the middle of it.

**Fix.** A source that has been asked keeps its turn. A newly listed one is asked after the usual patience, which is 20 to 250 ms, or at once if nobody is being waited for.

**Test.** `a_source_that_has_been_asked_keeps_its_turn_when_another_is_listed`, in `crates/transport/tests/sockets/pulls.rs`.
