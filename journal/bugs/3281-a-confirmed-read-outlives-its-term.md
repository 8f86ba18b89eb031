# Bug 3281: a read's confirmation outlives its term

**Found by** a model that read the log's code, as a lead. It has not been shown on real nodes.

**Cause.** Each leader numbered its rounds of confirmations from one, but the voter kept those that came just as it was deposed. If it led again, and a read came before its first poll,
the old confirmation answered that read, with the old index and no quorum. A follower that lagged could then look up an old name.

**Fix.** The voter numbers the rounds, through all its terms.

**Test.** `a_confirmation_that_an_earlier_leader_left_behind_answers_no_read`, in `crates/control/src/leader.rs`. It fails if the number of a round is used again.
We first tried a scene with three hosts and two elections. It passed on the old code, so we dropped it: its read came well after the second election.
