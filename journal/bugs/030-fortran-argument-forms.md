# Bug 30: Fortran saved other elements than it was given

**How it showed.** `moorings_put` of an `associate`d interior saved the halo, under the right shape and with
no error. So did a `select rank` name and some transposes.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The dummy was `contiguous`, and the module took the address of its first element on trust. gfortran
12 does not pack those forms. No other dummy in the modules had that attribute.

**Fix.** The module asks the compiler's `CFI_address` where the elements are, and gathers them itself if there
are gaps. `is_contiguous` and `pack` were tried first. The table of forms showed that they misread a pointer
to components, `p => cells%sst`, that has come from another procedure. An array of handles is read by address
too.

Empty sections were suspected, and rightly. gfortran gives `a(:, 3:0)` the extent -2, which now counts as 0,
and a fetch takes any empty range. But `a(:, 3:1)` gets -1, and `shape`, `size` and the bounds are then the
same as for an assumed-size array. To call that empty would silently save nothing of an `a(*)`, so it is
refused, with a message that says what to write. `handles(3:1)`, and handles of rank 2, now set `stat` and no
longer stop the program.

**Cost.** A section whose first index has gaps is copied with one `memcpy` for each element. That was not
timed. The module now needs `CFI_address`, which is part of Fortran 2018; Flang was not tried again.

**Test.** `tests/languages/test_fortran_arrays.py` puts 28 forms directly, by an associate name, by a pointer and through
three kinds of dummy, and compares each with NumPy.

**Given up.** An empty section whose last range ends two before it starts, `a(:, 3:1)` or `handles(3:1)`, is refused, though the guide takes any array. It was not taken before
this fix either. Nothing wrong is saved. That is `test_every_empty_section_can_be_put`, which is expected to fail.

The module can't tell it from an assumed-size array, which must be refused. A C function printed the descriptors that gfortran 12 passes for `a(:, 3:1)` of an `a(6, 5)` and for a `b(6, *)`. They were the same in
every word: offset -7, span 8, strides 1 and 6, bounds `1:6` and `1:-1`. A dummy of fixed rank would have the compiler refuse the second. But beside the one of any rank it is an ambiguous
interface, and in its place it no longer takes a caller's own `x(..)`, which works today. Both were tried.

**Attacked.** A second reader ran the table of forms at `-O0 -fcheck=all`, `-O3 -march=native -flto` and `-Ofast -frepack-arrays`, and all held. A `bind(c)` dummy was tried for the empty
section, but its bounds and size are still those of an assumed-size array.
A tester printed the two descriptors again, with a program of its own. They were the same, and it sees no fix left to try.
