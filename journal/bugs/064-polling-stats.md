# Bug 64: polling `stats()` froze a node until it was expelled

**How it showed.** 128 workers called `stats()` ten times a second. A host with 100,000 values answered nothing else for half a minute, and was expelled with its workers.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each question made its own census, and a turn lasted until the inbox was empty. Questions came faster than they were answered, so no link was read and no lease renewed.

**Fix.** `daemon/pacing.rs` gives 10 ms of a turn to each link, to the inbox, to the workers and to questions. What is left waits for the next turn. The chores, which go through every open call, rest for four times as long as they took.
`daemon/questions.rs` keeps each distinct question once, and one answer, made after all have asked, goes to them all.

A single step is never cut short, so each must be cheap: see bugs 65 to 71. A reply from the registry, and a round of questions, still first take all that is in the workers' rings.

**Cost.** On a node with very many open calls, their deadlines and retries can come up to 0.5 s late.

**Test.** `test_those_who_ask_for_stats_together_share_one_look`, in `tests/keeping/test_scale.py`, compares the loop's processor time for 64 askers with that for one, and fails on the old code. `pacing.rs` and `questions.rs` have unit tests.

**Attacked.** A second reader reran the script that first showed it, and ran the test 8 times on two crowded cores. The time taken was at most 5.3 looks, of the 30 allowed. Reading showed no order that the bounded turn breaks.
Another set 24 pollers beside a message of 70,000 carried handles, a ticket of 20,000, a paused host and 150 workers that left together, with an `expel_after` of 6 s. Nobody was expelled, and all was freed.
