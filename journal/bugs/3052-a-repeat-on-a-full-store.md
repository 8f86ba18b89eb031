# Bug 3052: a repeated `put_global` on a full store mixed two steps

**Found by.** A model that tested the connectors, and one that checked a record of requests.

**How it showed.** A repeat raised `StoreFull`. The rank went on, its next tile had the same bytes, and it was one call behind from then on.

**Cause.** A repeat put its tile again. If that failed, the error was raised with the call left unfinished.

**Fix.** The call keeps its put, and a repeat is compared by a checksum, so it needs no room. If a repeat's tile can't be made into an array, by an error that may not recur, the team ends. My first version put the tile once but took any arguments as the repeat of a call that had failed; reading it again showed that this could swallow a step too. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_repeated_put_global_needs_no_more_room[a full store]` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
