# Bug 3896: a silent keeper is dropped in favour of one that has stopped answering

**Found by.** The simulator, once [deputies](../superseded/deputies.md) had shifted its random numbers. It was not shown on real processes.

**How it showed.** A group had three keepers, of which one was paused. Its owner dropped that one, though the other backup had acknowledged nothing for 0.7 s, and was dead. That left one copy.

**Cause.** A keeper counted as fit until it was unheard, which takes 2 s.

**Fix.** An unheard keeper is not dropped while another has owed an acknowledgement, and given none, from one look to the next. A death in the last half second, or on an idle link, still can't be known.

**Cost.** Such a drop can wait for the next review of the node's wishes.

**Test.** Seed 110 of `a_damaged_copy_is_mended_and_only_a_value_with_no_good_copy_is_lost`, in `testing/sim/tests/seeds.rs`.
