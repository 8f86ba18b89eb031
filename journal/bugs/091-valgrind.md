# Bug 91: `moorings_connect` crashed under valgrind

**How it showed.** A program that only connected died of SIGSEGV.

**Found by.** One of the reviews of f7ed91f.

**Cause.** rustix asked the kernel where the vDSO is, and valgrind had unmapped it.

**Fix.** rustix's `use-libc-auxv` feature asks the C library, which valgrind has told.

**Cost.** The tests need valgrind. It refuses very large mappings, so with a store of about 20 GB
`moorings_connect` gives an error there: check a program against a small node.

**Test.** `test_a_program_can_be_checked_with_valgrind` in `tests/languages/test_c.py`. The bug needs Linux 6.4 or later
to show.

**Attacked.** A second reader only ran its test and the script that first showed it.
