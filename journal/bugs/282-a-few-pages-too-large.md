# Bug 282: a parcel that outgrew a store by a few pages stopped its sender's mail

**How it showed.** A message carried 161 values of several pages and six short ones, each of another size, to a store of 2 MiB. Neither it nor any later message from that sender arrived. An addressed ticket did the same.

**Found by.** A tester of the fix of [bug 75](075-body-larger-than-the-store.md), whose page suspected it.

**Cause.** The test of whether a parcel could ever fit added up the slots of short values, but slots of different sizes share no page.

**Fix.** The slots of each size count for whole pages. It still takes a page to be 4 KiB, so a host with larger pages counts too little. We had none to try.

**Cost.** Such a parcel raises `StoreFull`, as a larger one does.

**Test.** `test_short_carried_values_of_different_sizes_count_for_a_page_each`.

**Attacked.** A tester read the change and ran the tests of waiting for room, and found nothing. No new sizes were tried.
