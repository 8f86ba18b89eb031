---
topic: Languages and tools
summary: "Why a handle is a number and not a pointer."
---

# The shape of the C and Fortran interfaces

These choices were made by reasoning about how models are written. We built only the one named, and timed none.

**Numbers, not pointers.** Fortran copies a derived type on every assignment, and its destructors can't be relied on, so
a handle that wrapped a pointer would sooner or later be freed twice. Workers, handles and pins are numbers in a table,
and are never reused. A second drop does nothing, and a use after it is `MOORINGS_HANDLE_DROPPED`, as in Python. The
price is one short lock for each call, and a process that forks while another thread is inside it must not use the library in the child.

**A pin of its own for each fetch.** Tying the array to its handle would save an argument. But programs drop handles early,
as they are told to, and the array would then silently turn into another value. So the array lives until `moorings_unpin`.

**Python's encoding, not a third one.** C writes its bytes and handles as Python would write `(bytes, [handles])`, and reads
just that much of the format. Python's send and receive, which carry the exchange, did not change at all.

**Modules as source.** A `.mod` file belongs to one compiler, and clusters have several. `make install` copies the source, and
the CMake target compiles it with the project's own. For the same reason the module uses `select rank` and not
`ISO_Fortran_binding.h`, whose descriptors differ between compilers.

**A C-order array has its shape reversed in Fortran.** Keeping the shape would need a copy, and netCDF has taught modellers this rule.

## What we got wrong

We took NumPy's flags to tell an array's order. An array such as a water column, `(1, 1, 50)`, is contiguous in both, so
Python put it in C order and Fortran saw `(50, 1, 1)`. The test of every kind and rank had passed, because each of its
arrays of two or more dimensions had two long axes. Python now looks at the strides (2ae8b43). An array with no elements is still ambiguous, and is put in C order.
