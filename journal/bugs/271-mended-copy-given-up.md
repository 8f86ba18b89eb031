# Bug 271: with three copies, a value was called lost though one had been mended

**How it showed.** Only in a script of the protocol. The owner and one backup could not read a value, and that backup said so. It then took over, and was mended from the third keeper.
The third's copy went bad, and it told the old owner, which called the value lost. When that node owned the group again, its inventory made the backup throw away the good copy.

**Found by.** A developer who followed up a suspicion in [the page on unreadable copies](../decisions/unreadable-copies.md).

**Cause.** "I lack it too" stays true only while the follower is in that epoch. The owner added up answers that had never been true together.

**Fix.** An owner with several followers asks them all twice. A second answer shows that its sender has stayed in the epoch, so at the end of the first round nobody had the value.

**Cost.** One more round trip before `ValueLost`, with three copies or during a repair.

**Test.** `a_copy_that_was_mended_between_two_answers_is_not_given_up`, in `crates/protocol/tests/unreadable.rs`.

**Attacked.** A tester read the argument, and ran its test and the simulator with `--damage`. Nothing was found. The race was not forced on real processes.
