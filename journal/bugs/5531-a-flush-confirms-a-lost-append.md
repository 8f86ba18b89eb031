# Bug 5531: `flush` returned although an append that went on had been lost

**How it showed.** Two appends timed out with "The append goes on" as a majority of voters died. After the recovery a `flush` returned, and neither item was ever in the stream.

**Found by.** [The check of streams](../runs/checking-streams.md), in the record of a run with four forced recoveries.

**Cause.** An append whose caller had gone was thrown away at its first failure, which the writer's next call raised once. That failure was `Unavailable` or `NotSaved`, after which a program repeats its `flush`. With threads, it could go to another thread altogether.

**Fix.** Such an append stays in line after any failure. Each call tries it again, and raises until it is added. A first fix kept it only after failures that may pass, which still let one thread's `flush` return after another had been given a refusal. Failing the writer for good would also have been true, but would turn each recovery into a death.

**Test.** `test_an_append_that_goes_on_outlasts_doubt` and the test before it, in `tests/streams/test_streams_under_faults.py`.
