# Bug 3062: Ctrl-C locked a team for good

**Found by.** A model that tested the Python client.

**How it showed.** After one `KeyboardInterrupt`, every call was refused as if another thread were in it.

**Cause.** Python took the team's lock before the `try` that released it.

**Fix.** Python has no lock now. The call's state is in Rust, and is given back when its holder is dropped. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_signal_at_any_moment_leaves_a_team_usable` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
