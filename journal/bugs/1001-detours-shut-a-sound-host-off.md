# Bug 1001: a host that needed detours to a few others shut itself off

**How it showed.** One host lost its direct paths to a run of hosts with consecutive ids. The detours worked, but it shut itself off, and its puts raised `NotSaved`: for 6 s with 9 cut of 12, and 20 s with 21 of 24.

**Found by.** A tester of the core. It came with the fix of [bug 741](741-a-host-that-cannot-be-dialled.md).

**Cause.** The request for a dial-back took the detour, but the partner dialled back only directly. Three such failures in a row shut the host off.

**Fix.** A dial-back takes the present path either way, and a failure starts a search for a detour (`transport/dial_back.rs`).

**Cost.** None.

**Test.** `test_a_host_that_needs_detours_to_most_others_is_not_shut_off` in `tests/networks/test_shut_off_hosts.py` fails without the fix.

**Attacked.** A tester reran the find's script once, after the search for walls was undone: all 475 puts returned, the longest in 0.6 s. `test_a_cut_with_a_way_round_shuts_nobody_off` passed 9 runs of 9. That this bug's test fails without the fix was not checked.
