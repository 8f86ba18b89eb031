# Bug 6247: a replaced writer's `close` reports success

**Found by.** A model that tested the operator's tools.

**How it showed.** After a `load` had replaced its stream, a model left its `with` block with no error, and the readers waited for good.

**Cause.** The table refused the close, and the answer was thrown away so that a repeat would succeed.

**Fix.** The writer raises that refusal unless an earlier close of its own may have taken effect. A `flush` with nothing to confirm still asks nobody, and a reader's `close` still succeeds.

**Cost.** A program that unpublishes a stream before it closes its writer now gets `Refused`, as the reference has always said.

**Test.** `test_closing_a_writer_whose_stream_has_gone_is_refused`, in `tests/streams/test_nothing_is_dropped.py`.
