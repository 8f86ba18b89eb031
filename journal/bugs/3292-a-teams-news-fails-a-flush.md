# 3292: a team's news to a rank that had left failed the next flush

**Found by** the model that fixed bug 3361, when `test_news_of_an_end_that_misses_a_worker_fails_no_flush` failed once.

**How it showed.** A rank let go of its team after another had left, and its next `flush` raised `PeerGone`, though no message of the program was lost. cf8c3f30 did not. The test passed only if its flush beat the news's return.

**Cause.** The rewrite of teams. No flush asks after news, but the node reports each message that finds no receiver, and any such report failed a flush.

**Fix.** A flush ignores reports about a receiver to which it has nothing to confirm. That alone left the case with no flush since the team's last call, so there no news is sent to a rank that is known to have gone. [Bug 3293](3293-news-crosses-a-ranks-leaving.md) is what remains.

**Test.** That test, which now also flushes after a pause, and `test_a_flush_succeeds_after_letting_go_of_a_team_whose_other_rank_has_left`, both in `tests/arrays/test_teams_ending.py`.
