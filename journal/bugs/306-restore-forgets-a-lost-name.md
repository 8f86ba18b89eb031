# Bug 306: after a restore, a name whose object was lost is called unknown

**How it showed.** A name's keepers had died, and its `lookup` raised `ValueLost`. The registry was emptied and restored. It then raised `NotFound`, so a program could take a lost checkpoint for a first start.

**Found by.** A tester of the fixes to `moorings restore`.

**Cause.** Only the registry and the keepers of its object know of a name.

**Fix.** Every member remembers each name's latest edition (`protocol/src/published/news.rs`). A quorum is told of it before it is confirmed, with the renewal of the lease.
A node also **reviews** the registry's names when it joins, and now and then, so it learns what it was not told. It forgets a name that two reviews in a row have not found.

If a restore finds nothing else for a name, it writes back a remembered edition whose body is lost, unless a member knows that it was [removed](242-restore-frees-a-republished-checkpoint.md). While some keepers are away, the names stay unsettled until it can.
So a lost edition that is only remembered never takes the place of an object that is kept. If every node that knew of a name has ended too, nothing is left to tell of it.

**Cost.** Every node keeps about 200 bytes and the name for each published name. It reads them all when it joins, and then every 32 s, or every 4 s times the number of members if that is longer. A restore asks each node once more.
An edition, a record and the word of a renewal have new formats.

**Test.** `test_a_name_whose_object_is_lost_is_still_known_after_a_restore`, `test_a_name_that_is_lost_with_the_registry_is_still_known` and `test_a_lost_name_is_known_after_a_restore_to_hosts_that_joined_later` in `tests/test_restore_races.py` fail without the fix.

**Attacked.** A tester saw its four cases fail without the fix. Of 9,000 lost names all were known after a restore, which took 15 s on a crowded machine, and exactly the right 5,000 after 4,000 were unpublished and the registry was lost again. A lost name also outlived the restart of every host in turn. The tester found two holes: an older edition that is kept takes the place of the lost one ([bug 511](511-an-older-edition-for-a-lost-one.md)), and a slow publisher's late word makes the members forget it ([bug 512](512-late-news-displaces-an-edition.md)).
