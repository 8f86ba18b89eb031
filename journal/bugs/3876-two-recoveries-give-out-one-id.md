# 3876: two recoveries give out one id

**Found by** the simulator, in seed 100838 with `--voters --recoveries --ambush --actions 1000`. It has not been shown on real nodes.

**How it shows.** A node makes a recovery that loses entries, joins, and dies before any other has those entries. The operator recovers again, and the next node to join gets the dead one's id.
We know of no loss or wrong answer from it: each membership counts its values and workers from a random start.

**Cause.** Both recoveries start from one table, and skip the same number of ids.

**Given up,** with no attempt, since no harm is known and the one small fix could use up the ids. The skip could grow with the number of the recovery's seal, which the second one knows to be higher. But each interrupted attempt raises that, and there are group ids for only about 190 skips.

**Test.** `a_second_recovery_gives_out_no_id_that_an_unheard_one_gave`, in `crates/protocol/tests/table/going_back.rs`, is expected to fail.

## How it ended

Fixed after all, since four of 5,000 seeds of the simulator failed on it. If a node that had sealed others does not answer, the recovery skips as many stretches of ids as its seal's number, which is higher than that node's. It skips at most 16, to spare the group ids, so a 17th attempt could still repeat an id. The test is now in `crates/protocol/tests/table/recoveries.rs`, and passes.
