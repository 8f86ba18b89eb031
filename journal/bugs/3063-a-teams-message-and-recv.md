# Bug 3063: a team's message kept `recv` from waiting for a restarted worker

**Found by.** A model that tested the Python client.

**How it showed.** After one `PeerGone`, `recv(sender=name)` raised another at once.

**Cause.** The old holder was forgotten only if none of its letters was set aside, and a team's letters counted.

**Fix.** Only letters that a `recv` can take count. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_teams_message_does_not_keep_recv_from_waiting_for_a_names_next_holder` in `tests/arrays/test_teams_ending.py`. It fails on cf8c3f30.
