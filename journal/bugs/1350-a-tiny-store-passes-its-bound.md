# Bug 1350: what is set aside can take a tiny store past its bound

**How it showed.** The script of [bug 941](941-what-is-set-aside-has-no-bound.md), with a store of 32 MiB, took its node to 3.16 times `--memory`. P37 allows 2.25. With 64 MiB it reached 2.08 times, and with 128 MiB 1.51.

**Found by.** The tester who made the last check of the promises. It is what is left of that bug.

**Cause.** A host sets aside up to 96 MiB for waiting messages, whatever its `--memory`. Their records come on top.

**Still open.** No fix was tried. A limit that shrank with the store would make more swaps hang, as in [bug 530](530-two-full-hosts-swap-messages.md).

**Test.** `test_so_it_is_beside_a_tiny_store` in `tests/test_set_aside.py` is expected to fail.
A second reader found that it passes the bound at the second batch of 14, and levels off at 3.1 times, so timing can hardly hide that.

**Gone.** [Carried bytes now live in the handle](../decisions/carried-in-the-handle.md). The case passes, in `tests/puts/test_waiting_for_room.py`.
