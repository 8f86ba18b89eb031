# 3221: a voter that leads again gives a stale read

**Found by** a model that tested the operator's tools.

**How it showed.** A leader was paused while its term's first read was being confirmed. It was elected again, and was paused and cut off just before it heard that its first entry was committed.
The others published a name. When it woke, a `lookup` on it raised `NotFound`. With no read in the earlier term, the lookup waited and was right.

**Cause.** Only `Leader::poll` drains `Voter::confirmed`, so a confirmation stays if the term ends in the same batch of packets. Each `Leader` numbers its rounds from 1,
so the next takes it, with its old index, for that of its own first round.

**Fix.** The voter numbers the rounds, through all its terms. That was done from a reading of the code, under the number 3281, while the bug was being shown.

**Test.** `test_a_confirmation_from_an_earlier_term_answers_no_read` in `tests/membership/test_log.py`. It tries ten clusters. On busy cores 18 of 30 showed the bug.
A test in `crates/control/src/leader.rs` fails if a round's number is used again. Our first, with three hosts and two elections, passed on the old code, so we dropped it: its read came well after the second election.
