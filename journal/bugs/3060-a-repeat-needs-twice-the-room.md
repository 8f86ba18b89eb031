# Bug 3060: a repeated `put_global` needed twice the room

**Found by.** A model that tested the Python client.

**How it showed.** With a tile of 55% of a store, every repeat raised `StoreFull`, and the tile stayed.

**Cause.** A repeat put the whole tile again, only to compare it.

**Fix.** A tile is put once, and its rank lets go of it when it has been sent. A repeat is compared by a checksum. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_repeated_put_global_needs_no_more_room[a large tile]` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
