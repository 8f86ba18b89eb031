# Suspicions

What was suspected and not shown, and what became of it.

## With three copies, a keeper may be replaced by one whose spilled copy is bad

True, and with two copies too: [bug 270](bug-270-newcomers-old-spilled-copy.md), which was shown on real processes. A newcomer that found such damage while it filled was also promoted, which went with [bug 9](bug-009-read-errors.md).
The other doubt on [that page](unreadable-copies.md), that a mended copy could be given up, was true as well: [bug 271](bug-271-mended-copy-given-up.md).
