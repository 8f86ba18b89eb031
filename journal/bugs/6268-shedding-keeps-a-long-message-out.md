# Bug 6268: shedding still stops a consumer that sends its result

**Found by** a model that attacked the fix of [bug 6169](6169-shedding-wedges-a-late-consumer.md).

**How it showed.** In the same pipeline, a consumer that sent 20 MiB as a message got `StoreFull` for good.

**Cause.** That fix left long bodies out, on the wrong guess that their own reserve would do.

**Fix.** They get the same overdraft as a put.

**Test.** `nor_does_what_has_been_shed_keep_a_long_message_out`, in `testing/sim/tests/layouts/filling.rs`.
