# Bug 486: a group whose first keeper had no rack was copied again without end

**How it showed.** Of three keepers, the first had no rack, and the owner and the third were in two. The owner asked to replace the third with a host of that same rack,
which would have left all as it was. It was shown in the owner's rules alone.

**Found by.** A tester of the core, by reading.

**Cause.** Whether a group spans racks was judged by comparing each keeper with the first.

**Fix.** Any two keepers in different racks will do.

**Cost.** None.

**Test.** `two_racks_are_enough_though_the_first_keeper_has_none`, in `crates/protocol/src/keeping/repair.rs`, fails without the fix.

**Attacked.** A tester saw the test fail without the fix, and read the other rules about racks, none of which compares with the first keeper. On real nodes with three copies, a host with no rack, and a pause that began repairs, the view came to rest in both of two layouts, and all 270 values were read. But the code before the fix came to rest too in the one layout that was tried, so the bug has still not been seen on real nodes.
