---
topic: Languages and tools
summary: "What a second model broke, and what held."
---

# Checking the rules on values

A model that had not written them tried the fixes of bugs 421, 856, 3903, 5001, 5002 and 5008. It ran each scene at 8aeee3aa too, and compared what was printed.

## What broke

- [5311](../bugs/5311-a-pools-end-frees-what-was-sent-elsewhere.md): a pool's end freed values early, once with no fault.
- [5312](../bugs/5312-pandas-takes-comparisons-for-labels.md): pandas selected wrong rows.
- [5313](../bugs/5313-a-saved-text-fails-in-older-readers.md): older readers could not fetch a saved text.
- [5314](../bugs/5314-lazy-objects-at-the-edges-of-the-rule.md): a few lazy objects were changed, refused or missed.

## What held

- **The check of constructors refused nothing that could be loaded.** Among about 220 objects of the standard library, NumPy, SciPy, pandas, xarray, Dask, Zarr and Arrow, it refused a `CodecInfo` and an `np.finfo`. Both had failed at the reader.
- About 25 forms of an opened dataset, such as its groups, windows and coordinates, were all read.
- Dicts, `in`, Dask's tokens and delayed calls, and pandas' `nunique`, `isna`, `equals`, `isin` and `==` of a column answered as before, for live and for dropped handles.
- C is told that a text's value is a Python object, as before. Fortran uses the same call, and was not run.

## What stays, on purpose

- `str` of a dropped handle to a number or a text raises, in an f-string, an exception's message or a printed table too. If it described the handle, NumPy would store that in an array of text, which is bug 856.
- `[each == handle for each in handles]` is no mask for NumPy if one of them is that very handle to an array. It raises, and says what to write.
- Any graph of Dask's but a selection from the store is computed when it is sent, also if it is only a global of a function that is sent.

SciPy 1.17's `Normal(mu=1, sigma=2)` comes back as a `StandardNormal`, as it did before. The class is chosen by a `__new__` that its pickle gives no arguments.

## The tests that the fixes had changed

None is a fault test or a judge.

| test | verdict |
| --- | --- |
| Three in `test_numpy.py`, which had recorded a handle's printed form | As strict. They demand the element, and an empty text is still true with no fetch. |
| Those of 856 and 421 in `values/test_values.py` | Only their marks went. |
| That of 3903 in `values/test_classes.py` | Stricter: it demands a refusal, from four calls. |
| One in `fetches/test_slices.py` | Stricter: the refusal must be a `BufferError` too. |

A new test that a program's own ticket holds waited less long than an ended ticket's handle lingers. It now waits longer.
