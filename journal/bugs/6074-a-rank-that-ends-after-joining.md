# Bug 6074: a rank that ends just after joining gives the others `Refused`

**Found by.** A model that tested the clients.

**How it showed.** The others were told to give each team a new name, and so skipped their recovery from `PeerGone`.

**Cause.** A team with no call counted as left unused. That rule is for teams that are matched by their order.

**Fix.** A joined team counts as used from the start, since its name is its own.

**Test.** `test_a_rank_that_drops_a_joined_team_unused_has_gone`, in `tests/streams/test_teams_with_writers.py`.
