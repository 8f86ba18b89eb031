# Bug 5811: shedding fills every store, and a pipeline then stands still for good

**Found by** a producer that sends arrays to a consumer, which puts a result for each before it lets go. Four real nodes had 64 MiB each, and the arrays 4 MiB.

**How it showed.** If the consumer took 1.5 s for each, or began 10 s late, both raised `StoreFull` within 30 s, after four results or one. Nothing could free any room after that.

**Cause.** Waiting for room is what throttles such a producer. After 1 s of it, its host shed what it had sent, until every store was full. That took the room which the consumer needed in order to let go.

**Fix.** A host sheds only while the taker, and the hosts that it has asked taken together, stay under half full. Once a put has waited 10 s, the limit is seven eighths, for as long as puts go on waiting.
So a producer that is only throttled leaves every other host the half that the manual sizes for its own workers.

A first fix limited only the taker. The backups of new puts then filled the others, while the emptiest stayed under the limit, and a consumer that began 25 s late was stuck again after 35 results.

**Test.** `shedding_leaves_a_consumer_room_for_its_results`, in `testing/sim/tests/layouts/filling.rs`.
It also showed that the simulator gave a node the start of a wait on another clock, so that simulated hosts had always shed at the first wait.
