# Bug 5871: a split vote made an election outlast its 3 s

**Found by** timing elections, because several tests give one 3 s. Of 240 real clusters that lost their leader and another voter of five, one took 2.65 s to claim a name, and the rest at most 1.8 s.

**How it showed.** Two voters that timed out within a round trip of each other both got their pre-votes, since those bind nobody. Each then voted for itself, and the log waited another 1 to 2 s.
The manual says that five hosts survive a third death 3 s after two others, and then they might not. [Bug 3014](3014-a-third-death-after-three-seconds.md) had noted this and left it.

**Fix.** A voter that would vote for a rival lets it finish (`give_way_to_a_rival`, in `crates/control/src/voter.rs`). If it is asking for pre-votes itself, the one with the higher id withdraws. If it has yet to ask, it puts off its next tick by up to 0.1 s.
Neither touches a term or a vote, so Raft's safety is as it was.

Each row has 1,000 simulated clusters of five voters. The figures count those that took over 2.2 s to claim a name.

| dead voters | longest delay of a packet | before | only withdrawing | both |
| --- | --- | --- | --- | --- |
| 2 | 5 ms | 8 | 4 | 0 |
| 2 | 20 ms | 26 | 9 | 0 |
| 1 | 5 ms | 1 | 0 | 0 |
| 1 | 20 ms | 17 | 5 | 0 |

The longest took 3.5 s before, and 2.0 s now. Votes can still split if packets take longer than a tick.

**Not built.** A shorter timeout after a split. On a network whose round trip is longer than that timeout, no election would end.

**Cost.** A voter that can send but not win delays each of the others by up to 0.1 s each time that it asks.

**Test.** `voters_that_stand_at_once_do_not_split_the_vote`, in `crates/control/tests/log`.
