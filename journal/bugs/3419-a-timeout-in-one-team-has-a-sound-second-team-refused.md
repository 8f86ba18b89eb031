# 3419: a timeout in one team has a sound second team refused

**Found by** a model that tested the fix of [bug 3361](3361-two-teams-are-taken-for-one.md).

**How it showed.** Every rank makes the same two teams; if one times out in the first before it makes the second, while another has begun in the second and is late for the first, the second team is refused on every rank.

The fix of bug 3361 (57e81a6f) caused this refusal: cf8c3f30 gives both arrays right.

**Cause.** The timeout notes a doubt, and `find_doubted` in session/teams.rs then ends every later team, though by then both ranks have made the same number.

**Fix.** In part. The second team is no longer refused or ended. Its call waits until the late rank has come to the first team, and then both give the right arrays.

**Given up** for a program whose late rank comes to the first team only after the second's call has returned, as the finder's does. That call now times out, and can be repeated. To let it return would mix the steps of a kept spare, whose ranks have made the very same calls by then. See [a team's identity](../superseded/team-identity.md).

**Test.** `test_a_second_team_goes_on_once_the_late_rank_has_come_to_the_first` in `tests/arrays/test_teams_ending.py`. Beside it, `test_a_timeout_in_one_team_leaves_the_next_team_working` is expected to fail.

**How it ended.** Under [the local rule](../decisions/naming-teams.md), the program works if its two teams have names. Without them, its first rank does just what one with a spare does, so both teams are refused on every rank after 5 s, with an error that asks for names. `test_a_timeout_in_one_team_leaves_the_next_team_working_if_they_have_names` demands both.
