# 3293: news that crosses a rank's leaving fails the next flush

**Found by** the model that fixed [bug 3292](3292-a-teams-news-fails-a-flush.md).

**How it showed.** If a rank lets go of its team, or ends it, before it has heard that another rank has left, its next flush can raise PeerGone, though no message of the program was lost.

**Cause.** The rewrite of teams added news. The node's report of a message that found no receiver does not say which it was, so it might be an earlier one that no flush has confirmed.

**Fix.** If anything to that receiver is unconfirmed, a flush of it goes just ahead of the news, and nobody waits for it. Its answer comes after the reports of all earlier messages, and before that of the news. If there was none, those messages are confirmed. That replaces bug 3292's rule of sending no news to a rank that is known to have gone.
Counting the reports against the news sent was rejected on paper, since one missing report would hide a real loss. So was a mark on the news, which would change both formats.

**Cost.** One more round trip for each such receiver, when a team ends.

**Test.** `test_news_that_crosses_a_ranks_leaving_fails_no_flush` in `tests/arrays/test_teams_ending.py`. The test after it shows that a real loss is still reported.
