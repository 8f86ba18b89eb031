# Suspicions

What was suspected and not shown, and what became of it.

## With three copies, a keeper may be replaced by one whose spilled copy is bad

True, and with two copies too: [bug 270](bug-270-newcomers-old-spilled-copy.md), which was shown on real processes. A newcomer that found such damage while it filled was also promoted, which went with [bug 9](bug-009-read-errors.md).
The other doubt on [that page](unreadable-copies.md), that a mended copy could be given up, was true as well: [bug 271](bug-271-mended-copy-given-up.md).

## rustix's raw `mmap` passes by the hooks that end RDMA registrations

True: [bug 260](bug-260-rdma-registrations-outlive-their-pages.md). A listener on UCX's hooks heard nothing when a draft was sealed or dropped. Nor did it for a fetched array, which is never unmapped at all.
There was no RDMA card on which to see a stale page sent.

## A fork at the limit on mappings aborted its parent once

True: [bug 261](bug-261-fork-at-the-limit-on-mappings.md). It happened every time with 20,000 arrays and no mapping to spare, because the heap can't grow there.
