---
topic: Languages and tools
summary: "How any object's elements are taken, exact fill values, and why nothing is unpickled on trial."
---

# One conversion

Puts, tiles, fill values, parts and `np.asarray(handle)` each had their own way to an object's elements. Each lost something:
[memory that was never written](../bugs/3073-a-tensor-with-no-memory.md) was read, and [a sign](../bugs/3074-a-negated-view.md),
[a mask](../bugs/3076-a-lazy-tiles-mask.md) and [a fill value](../bugs/3077-another-fill-value.md) were changed, all with no error.

## The rules

- `_foreign.to_numpy` gives any object's elements, with their mask. A tensor's memory is taken only if its type is exactly PyTorch's. A subclass is asked, and refused if it won't say.
  Another class is asked by `__array__`, and by DLPack only if it has none or is on a device.
- A fill value is written field by field into zeros, and each field is compared with what was given. Only a float may round.
- A global array has no guards of its own. It uses a handle's.

## What was weighed

| option | verdict |
| --- | --- |
| Unpickle every body and value once before it is confirmed | Tried. It runs `__setstate__` and `__del__` in the sender, and refuses objects that only their reader can load. So a class whose own pickle can't be loaded [is still confirmed](../bugs/3903-a-pickle-that-cannot-be-loaded-is-confirmed.md). |
| Mend the libraries' pickles that can't be loaded | Chosen: [PyTorch's newer dtypes](../bugs/3071-a-published-uint16-tensor.md), [other packages' dtypes](../bugs/3075-big-endian-bfloat16.md) and [NumPy's default fill values](../bugs/3296-a-masked-array-that-was-shown.md). |
| Take apart tensors that have attributes | Not built. Every `nn.Buffer` has one, and would then be [unable to grow](../bugs/3090-a-fetched-tensor-cannot-grow.md). |

## How it is checked

`tests/support/every_way.py` sends seeded arrays of NumPy, xarray, PyTorch and JAX by every way in, and reads them by every way out.
On the code from before these rules, all four seeds for PyTorch and JAX fail. With them, those four and 26 more pass.
It found nothing new. A list of about 35 odd arrays, tried once, found bugs 3295 and 3296.

`np.add.at` on a fetched array was a lead. NumPy writes there without looking at the read-only flag, and it crashes in the same way on
`np.memmap(path, mode="r")` with no Moorings. The guide says so.
