---
topic: Languages and tools
summary: "Private mappings, four ways to make a JAX array, NumPy 1, and the wheel's C library."
---

# Other libraries' arrays

An array of PyTorch or JAX was an opaque pickle: it had no shape or parts, one row stored its whole tensor, and each fetch copied it.
A write to `torch.from_dlpack(handle)` crashed, and SciPy could not sum a fetched product, since it sorts the indices in place.

## The stored form

It is the plain elements with the usual description, and then a mark such as `@torch` or `@jax:bfloat16`. So C and Fortran read it, parts
work, and no node changed. Inside an object it is a NumPy array and that mark. `Tensor.numpy()` was passed over for DLPack, because it stops the caller's tensor from ever being resized.

A program's own class can speak DLPack and have units too. Storing only its elements would lose those silently. So a type counts as a
library's array only if that library's `from_dlpack` gives the same type back. Any other keeps its pickle, and gains a shape.

## The times

`bench/libraries.py 128`: two nodes on eight cores of a busy machine, medians of 21, in ms. The ranges are of two runs.

| | NumPy | PyTorch | JAX |
| --- | --- | --- | --- |
| put, before | 33 | 335 | 342 |
| put, at rest | 27 to 28 | 25 | 26 to 27 |
| put, at once after computing the array | 26 to 27 | **40 to 43** | 27 |
| the same with `KMP_BLOCKTIME=0` | 23 | 20 | 23 |
| fetch on that host, before | 0.14 | 194 | 98 |
| fetch on that host | 0.13 | 0.3 | 0.8 |

The first benchmark had only the third row, and missed the target of 1.2: over four runs PyTorch took 1.2 to 1.7 times as long as NumPy, and JAX 1.0 to 1.45.
The first guess was PyTorch's small pages, but a NumPy array on those took 29 ms, against 26. The cause is that conda-forge's PyTorch has LLVM's OpenMP, whose threads
spin on every core for 200 ms after any work. A NumPy view that is put just then takes 40 ms too. A library should not change its program's OpenMP, so the guide names the variable, and the benchmark gives both rows.

On an H200, 14 kinds of array from PyTorch 2.11, JAX 0.11 and CuPy 14 all came out right. With one copy, a put of 128 MB from the device took 105 ms for
PyTorch and JAX, and 55 ms for CuPy, against NumPy's 7. Each library first copies into fresh pages of its own. Copying straight into a draft was not tried.

## Writable fetches

A fetch has at most one private mapping, made when something first asks for it, under the pin that the fetch has anyway. So a model of a thousand tensors takes
one mapping, and the NumPy arrays beside them stay read-only. To fetch and read 16 KiB took 54 µs by a mapping and 44 by a copy. At 64 KiB they were equal, and at 1 MiB they took 115 and 164.
Past 16,384 mappings a fetch copies, since at Linux's limit a process can't even grow its heap.

`__dlpack__` always lends the private view. NumPy heeds DLPack's read-only flag and PyTorch does not, and nothing that a consumer passes says which kind it is.

## Making an array of JAX

Tried on 0.10 and 0.12:

| way | copies | the pin goes | usable beside a GPU's arrays | weak type |
| --- | --- | --- | --- | --- |
| `device_put` | no | only at the next garbage collection | yes | by setting `aval`, which 0.12 forbids |
| `from_dlpack` | no | at once | no: it is committed | lost |
| that, and `convert_element_type_p` | yes | at once | no | kept |
| **that, wrapped again by its class** | no | at once | yes | kept |

The first was built first, and a test found 128 MB still in use 15 s after the array had gone. The last calls a constructor that is not public.
If a release changes it, the fetch gives the second row, and a test fails. NumPy can't export `bfloat16`, so it exports integers, and one byte of the capsule is changed.

## Any array at any depth, and NumPy 1

NumPy's pickle copies subclasses, structures with times in them and dtypes from other packages, and we had special cases for two kinds. One rule replaces those: the
elements go out of band as bytes, with a shape and a dtype. Packing a dict of ten arrays fell from 51 µs to between 40 and 46. Packing a bare array or a small
object takes 0.2 to 0.7 µs more, which is about the noise, and bodies are unchanged. Looking at each object for four libraries cost 0.4 µs, until the classes that are none of them were remembered.

NumPy 2 names `numpy._core`, which 1.26.0 lacks, so a reader with NumPy 1 translates the names. That left two surprises: a fifth argument
for arrays with permuted axes, and a flag of aligned structures that overflows NumPy 1's byte. An unpickler can't intercept that flag, so the writer spells such a dtype out.

## The wheel

`setup.py` runs `make install` into the package, so the list of files is written once. A wheel can't have a link, so `libmoorings.so` is a
linker script of one line. The static library is left out for its size. The wheel has 11.7 MB.

## The corners

These are too fine for the manual.

  `np.asarray(handle)` and tiles take a subclass's elements from its own `numpy()`. If it gives none, as a `DTensor` does not, they raise `Refused`.
- A slice of an Arrow table stores only its rows, with any dictionary whole. Inside a list or a struct, a `string_view` keeps all its text.
- A writable fetch of up to 16 KiB is copied at once, which is quicker. So is any while a process has 16,384 private mappings, since Linux limits their number.

  Moorings wraps xarray's `__array__`, so that `np.array_equal` raises for one that can't be read.
