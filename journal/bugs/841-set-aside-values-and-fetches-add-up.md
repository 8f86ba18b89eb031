# Bug 841: a node took 4.5 times `--memory`

**How it showed.** A half full host of 128 MiB had sent one small carried value to a paused peer. Three large messages from a third host waited for room, and it took 265 MiB of them beside its store.
A worker then fetched two arrays, and the node had 4.5 times `--memory`. P37 allows 2.25.

**Found by.** A tester of the second fix for [bug 530](530-two-full-hosts-swap-messages.md), which brought it.

**Cause.** That fix counted the store only at the moment when it set a value aside. Puts and fetches never count what is beside the store, so they could fill it afterwards.

**Fix.** That fix is undone. A full store, the quarter for fetches and one value come to 2.25 times already. So whatever is set aside either breaks the bound, or makes a fetch wait that P37 says is let in.
That case now has 2.17 times in its store, and 60 MiB of enclosures and records beside it, as it had before that fix.

**Cost.** Bug 530 is partly open again. That hang is the lesser bug: it needs full hosts in a circle, and a node that runs out of memory dies with its copies.

**Test.** `test_a_host_that_waits_for_a_peer_takes_no_more_beside_its_store` in `tests/puts/test_waiting_for_room.py` fails without the fix.

**Attacked.** A tester reran the script, and the node now takes the same with and without the paused peer: 2.17 times `--memory` of store, and 2.64 with its heap. The new test fails on the code before the undo. That the undo is complete, and that the tests of bugs 530 and 840 expect the right failure, was only read.
The older setting aside, of bug 342, still has no bound: with no fault, a node reached 5.7 times `--memory` and was still growing (bug 941).
