# Bug 301: a cut that had healed held back the detours round the next

**How it showed.** All of a host's 19 paths stood still for 1.2 s. Half a second after they had healed, 13 or 18 of them were cut. The slowest message took 2.9 to 3.7 s in four runs, where 3 s is promised.

**Found by.** A tester of the fix for [bug 155](155-sixty-nodes-on-four-cores-congest.md), which had caused it.

**Cause.** The handshakes that the first cut had held up succeeded when it healed. They had been slow, so the node took itself for congested, and rationed its searches for 4 s.

**Fix.** A slow handshake counts only if it began within 0.4 s after the end of another slow one (`congestion.rs`). Congestion makes such chains. Those that a cut holds up all begin before it heals.
The slowest message now took 1.5 to 1.6 s in three runs.

**Cost.** Rationing begins one handshake later. Sixty nodes on two cores still came to rest in three restarts of three, for 21 to 29 processor seconds.

**Test.** `handshakes_that_were_held_up_by_cuts_hold_no_search_back`, in `congestion.rs`, fails without the fix.

**Attacked.** A tester reran the first case on 20 real nodes, and then stopped all the paths three times in a row, 0.1 s or 0.3 s apart, before the cut. The slowest message took 1.3 to 1.6 s, in one run of each.
