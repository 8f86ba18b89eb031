# Bug 3122: a node on default memory passes its job's limit

**Found by.** A model that showed the items of the known list.

**How it showed.** In a job of 1 GiB, a full node fetched 120 and 500 MiB, and took 110% of the limit.

**Cause.** The default is half of the limit, and fetches could take a store to 2.25 times its size.

**Fix.** With the default, used and warm pages together stop at three quarters of the limit. The check is where pages are given out, so it covers fetches, backups and repairs alike. Only the reserve for long bodies, 2 MiB, may pass it. Warm pages that are in the way go back at once.
The same scene now takes 61%. The fetch that waits had to raise `StoreFull`, which is [bug 3126](3126-a-fetch-with-no-room.md).
We did not lower the default to a third, since programs that fit today would then get `StoreFull`.

**Cost.** A full host on default memory can fetch only a quarter of its limit more. A store whose size is given is unchanged. The node's own books and the programs are not counted, and have the last quarter.

**Test.** `tests/keeping/test_memory.py`.
