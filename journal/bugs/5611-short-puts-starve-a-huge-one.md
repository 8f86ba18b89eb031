# Bug 5611: short puts starve a huge one

**Found by** a model that [checked the rules for full stores](../runs/checking-full-stores.md). It was never released.

**How it showed.** A store of 2 GiB was full. A producer put 1 MiB at a time as fast as it was let, and a consumer freed 20 MiB a second. A put of 127 MiB got its room in 6.5 s, and one of 129 MiB raised `StoreFull` after 20 s.

**Cause.** From 128 MiB on, a put lets short ones pass it, and they could take a sixteenth of the store. That did three things to the put that waited.

1. It had to wait for all those bytes as well. In a store of 64 GiB they are 4 GiB, whatever its own size.
2. Its reservation lacked more than at first, so it seemed to get no nearer, and lapsed after 5 s. Short puts then took all that came free.
3. A short put that passed was not noted as refused, so the reservation did not hold the line until the allowance was spent.

The rule's own test freed 200 MiB a second in a store of 1 GiB, which hid all three.

**Fix.** Short values pass by at most an eighth of the huge value too. Their bytes don't count against the reservation's gains, and one that passes counts as refused. The put above now takes 7.4 s.

**What it costs.** In `moorings bench full`, the allowance beside the 2 GB value is the same, and that beside the 1 GB value falls from about 190 MiB to 120. That load was not timed again.
A huge put still waits for up to an eighth more than its own size, so one that would only just have made its 20 s can miss them.

**Test.** `those_that_pass_add_at_most_an_eighth_to_its_wait_however_large_the_store_is` in `crates/protocol/tests/admission.rs`.
